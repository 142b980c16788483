#include "os/io/srt_listener.h"

#include <fmt/format.h>

#include <map>
#include <mutex>

#include "os/io/srt_doors.h"
#include "os/net/inheritance.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep::io {
namespace {

/// A caller that is refused tries again and again.
constexpr Duration kRepeatRefusalAfter = 5s;
/// In that time. Anyone can call, and must not fill the log.
constexpr size_t kMostRefusalsLogged = 32;

/// A port speaks through its listeners.
struct NoEvents : EventSink {
  void report(Event /*event*/) override {}
};

/// Which ports there are, and which listeners each has. The callers are under it too.
InheritingMutex ports_mutex;
std::vector<std::weak_ptr<SrtPort>> ports;

}  // namespace

/// Its calls need the lock, unless they are its thread's.
class SrtPort {
 public:
  explicit SrtPort(StreamUrl url) : url_(std::move(url)) {}

  /// `others` keeps the rest until the lock is given up, since the last owner of one waits for it.
  static std::shared_ptr<SrtPort> of(const StreamUrl& listener,
                                     std::vector<std::shared_ptr<SrtPort>>& others) {
    const StreamUrl url = listener.srt_port();
    std::erase_if(ports, [](const auto& port) { return port.expired(); });
    // libsrt keeps its ports to the end of the last program.
    std::vector<Worker::Running> in_the_way{is_predecessor_running()};
    for (const std::weak_ptr<SrtPort>& known : ports) {
      const std::shared_ptr<SrtPort> other = others.emplace_back(known.lock());
      if (other && other->url_ == url && !other->worker_.stopping()) return other;
      if (other && other->url_.port_contested_with(url))
        in_the_way.push_back(other->worker_.running());
    }
    const auto port = std::make_shared<SrtPort>(url);
    ports.push_back(port);
    port->worker_.start([self = port.get()] { self->run(); }, std::move(in_the_way));
    return port;
  }

  void add(SrtListener& listener) {
    listeners_[listener.stream_] = &listener;
    screen_.add(listener.stream_);
    listener.is_deaf_ = health_ && !health_->working;
    tell(listener, /*is_news=*/true);
  }

  void remove(const SrtListener& listener) {
    if (listeners_.erase(listener.stream_) == 0) return;
    screen_.remove(listener.stream_);
    if (listeners_.empty()) worker_.request_stop();
  }

  /// A hub has thousands of streams, so only each taker's channel logs the port's `news`.
  void tell(const SrtListener& listener, bool is_news) const {
    if (!health_ || !listener.is_resting_) return;
    const StreamUrl& url = *listener.stream_;
    listener.worker_.set_health(*health_,
                                is_news && url.is_hub_stream && url.stream_id != url.site);
  }

  void review() {
    worker_.start_if_refused();
    if (const Worker::Health own = worker_.health(); !own.working && own != Worker::Health{})
      announce(own);
  }

  [[nodiscard]] bool is_closing() const { return worker_.stopping() && !worker_.finished(); }

 private:
  void announce(const Worker::Health& health) {
    if (std::exchange(health_, health) == health) return;
    for (const auto& [stream, listener] : listeners_) {
      listener->was_left_ = false;
      listener->is_deaf_ = !health.working;
      tell(*listener, /*is_news=*/true);
    }
  }

  /// A taker may call again for any of its streams.
  void note_call(const SrtScreen::Stream& called) {
    if (!called) return;
    const std::lock_guard lock(ports_mutex);
    for (const auto& [stream, listener] : listeners_) {
      if (stream != called && (stream->site.empty() || stream->site != called->site)) continue;
      listener->was_left_ = false;
      listener->was_called_ = true;
    }
  }

  void run() {
    // libsrt's own threads do the sending, and take their priority from this one.
    if (!url_.is_input) raise_priority(Priority::kForwarding, Inherited::kYes);
    try {
      serve();
    } catch (const std::runtime_error& error) {
      const std::lock_guard lock(ports_mutex);
      worker_.report_retry(error.what());
      announce(worker_.health());
      throw;
    }
  }

  void serve() {
    const Place place = worker_.locate(url_);
    SrtDoors doors(url_, place, screen_);
    {
      const std::lock_guard lock(ports_mutex);
      worker_.report_working("listening on " + place.address.to_string());
      announce(worker_.health());
    }
    while (!worker_.stopping()) {
      worker_.leave_if_moved();
      while (std::optional<SrtSocket> caller = doors.accept()) pass_on(*caller);
      for (const SrtScreen::Refusal& refusal : screen_.take_refusals()) log(refusal);
      if (const std::optional<std::string> trouble = doors.take_trouble()) warn({}, *trouble, {});
      doors.wait();
    }
  }

  /// Leaves the caller where it is if nobody takes it.
  void pass_on(SrtSocket& caller) {
    const SrtScreen::Stream stream = screen_.seat(caller);
    note_call(stream);
    const std::lock_guard lock(ports_mutex);
    const auto found = listeners_.find(stream);
    if (found == listeners_.end()) return;
    SrtListener& listener = *found->second;
    listener.callers_.push_back(std::move(caller));
    listener.is_resting_ = false;
    listener.worker_.demand();
  }

  void log(const SrtScreen::Refusal& refusal) {
    const auto& [from, stream, reason] = refusal;
    note_call(stream);
    warn(stream, fmt::format("refused {}: {}", from.to_string(), reason),
         fmt::format("{} {} {}", Address{from.ip}.to_string(), stream ? stream->stream_id : "",
                     reason));
  }

  /// In the port's name if `stream` is null. Nothing is said twice of one `subject` in a short
  /// time.
  void warn(const SrtScreen::Stream& stream, std::string_view message, const std::string& subject) {
    const LocalTime now = local_now();
    std::erase_if(logged_,
                  [now](const auto& one) { return one.second + kRepeatRefusalAfter < now; });
    if (logged_.size() == kMostRefusalsLogged || !logged_.emplace(subject, now).second) return;
    const std::lock_guard lock(ports_mutex);
    if (const auto own = listeners_.find(stream); own != listeners_.end()) {
      own->second->worker_.warn_as(own->second->worker_.name(), message);
    } else if (!listeners_.empty()) {
      listeners_.begin()->second->worker_.warn_as(url_.name, message);
    }
  }

  const StreamUrl url_;
  SrtScreen screen_;
  std::map<SrtScreen::Stream, SrtListener*> listeners_;
  /// Nothing until it has first been tried.
  std::optional<Worker::Health> health_;
  /// The thread's own.
  std::map<std::string, LocalTime> logged_;
  NoEvents no_events_;
  /// Last, so that its thread ends before the rest goes.
  Worker worker_{url_.is_input ? Worker::Kind::kInput : Worker::Kind::kOutput, url_.name,
                 no_events_};
};

SrtListener::SrtListener(const StreamUrl& url, Worker& worker)
    : stream_(std::make_shared<const StreamUrl>(url)), worker_(worker) {
  std::vector<std::shared_ptr<SrtPort>> others;
  const std::lock_guard lock(ports_mutex);
  port_ = SrtPort::of(url, others);
  port_->add(*this);
}

SrtListener::~SrtListener() { close(); }

std::optional<SrtSocket> SrtListener::accept() {
  const std::lock_guard lock(ports_mutex);
  if (callers_.empty()) return std::nullopt;
  was_left_ = false;
  SrtSocket caller = std::move(callers_.front());
  callers_.pop_front();
  return caller;
}

void SrtListener::rest() {
  const std::lock_guard lock(ports_mutex);
  if (!callers_.empty() || std::exchange(is_resting_, true)) return;
  is_dismissed_ = false;
  port_->tell(*this, /*is_news=*/false);
}

void SrtListener::dismiss() {
  const std::lock_guard lock(ports_mutex);
  is_dismissed_ = !is_resting_;
}

bool SrtListener::take_dismissal() {
  const std::lock_guard lock(ports_mutex);
  return std::exchange(is_dismissed_, false);
}

void SrtListener::review() {
  const std::lock_guard lock(ports_mutex);
  port_->review();
}

void SrtListener::close() {
  const std::lock_guard lock(ports_mutex);
  port_->remove(*this);
}

bool SrtListener::has_closed() const { return !port_->is_closing(); }

}  // namespace lockstep::io

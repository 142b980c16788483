#include "os/io/input.h"

#include <algorithm>
#include <list>
#include <utility>

#include "core/base/frame.h"
#include "core/input/legs.h"
#include "os/io/own_name.h"
#include "os/io/readers.h"
#include "os/io/slate_file.h"
#include "os/net/inheritance.h"
#include "os/net/os_clock.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

constexpr size_t kMostQueuedBytes = 4 * kMaxFrameBytes;
/// A queue that has waited this much longer than the slack is overdue, and is thrown away unless it
/// is small. Otherwise an overloaded host would fill the queue of every feed, and spend its time on
/// frames that nobody can play.
constexpr Duration kOverdueBy = 1s;
constexpr size_t kSmallQueueBytes = size_t{1} << 20U;
/// With less, datagrams cannot spare the wait for the next drain().
constexpr Duration kLeastSlackToGather = 600ms;
/// A leg that takes longer to find its inherited socket is waiting for a name.
constexpr Duration kLongestOpening = 200ms;

/// Whether neither can get what is sent to the other. A name may stand for any address.
bool are_addresses_apart(const StreamUrl& one, const StreamUrl& other) {
  const auto address_of = [](const std::string& host) { return HostPort{host}.numeric(); };
  const auto is_one_address = [&](const StreamUrl& url) {
    const auto address = address_of(url.host);
    return address && address != address_of("0.0.0.0") && address != address_of("::");
  };
  return is_one_address(one) && is_one_address(other) &&
         address_of(one.host) != address_of(other.host);
}

void read(const StreamUrl& url, io::Worker& worker, const io::ChunkHandler& deliver,
          io::LentSocket& lent) {
  switch (url.transport) {
    case Transport::kUdp:
    case Transport::kRtp:
      return read_udp(url, worker, deliver, lent);
    case Transport::kSrt:
      return read_srt(url, worker, deliver);
    case Transport::kRist:
      return read_rist(url, worker, deliver);
    case Transport::kStandardStream:
    case Transport::kFile:
      return read_file(url, worker, deliver);
  }
}

}  // namespace

class Input::State {
 public:
  explicit State(EventSink& events) : events_(events), legs_({}, events) {}
  ~State() { request_stop(); }
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  void set(const std::vector<StreamUrl>& urls) {
    if (urls == urls_) return;
    urls_ = urls;
    std::vector<std::string> names(urls.size());
    std::vector<io::Legs::Id> ids(urls.size());
    for (Leg& leg : open_) {
      const size_t index = std::ranges::find(urls, leg.url) - urls.begin();
      leg.is_listed = !leg.is_closed && index < urls.size() && names[index].empty();
      if (!leg.is_listed) continue;
      names[index] = leg.name;
      ids[index] = leg.id;
    }
    for (size_t index = 0; index < urls.size(); ++index) {
      if (!names[index].empty()) continue;
      names[index] = io::own_name(urls[index].name, names);
      ids[index] = open(urls[index], names[index]);
    }
    legs_.list(local_now(), ids);
    close_unneeded(local_now());
  }

  void give_way_to(const std::vector<StreamUrl>& urls) {
    for (Leg& leg : open_) {
      const auto collides = [&leg](const StreamUrl& url) {
        return leg.url.may_collide(url) && !are_addresses_apart(leg.url, url);
      };
      if (!leg.is_listed && !leg.is_closed && std::ranges::any_of(urls, collides)) close(leg);
    }
  }

  void set_slate(const std::filesystem::path& file) {
    if (!slate_ && !file.empty()) slate_.emplace(events_);
    if (slate_) slate_->set(file);
  }
  std::shared_ptr<const io::SlateClip> poll_slate() { return slate_ ? slate_->poll() : nullptr; }
  [[nodiscard]] bool is_slate_awaited() const { return slate_ && slate_->is_awaited(); }

  [[nodiscard]] io::InputHandover hand_over() const {
    io::InputHandover handed = legs_.hand_over(local_now());
    Duration for_fec{};
    for (const Leg& leg : open_) {
      if (leg.url.fec) for_fec = std::max(for_fec, leg.url.latency + leg.worker.learned_delay());
    }
    handed.held += for_fec;
    return handed;
  }
  void take_over(io::InputHandover handed) { inherited_ = std::move(handed); }

  void request_stop() {
    for (Leg& leg : open_) leg.worker.request_stop();
  }
  [[nodiscard]] bool reads_udp() const {
    return std::ranges::any_of(
        open_, [](const Leg& leg) { return leg.url.is_udp() && !leg.worker.finished(); });
  }

  void set_shed(bool is_shed) {
    is_shed_ = is_shed;
    legs_.set_shed(is_shed);
  }
  [[nodiscard]] LocalTime added_at() const { return legs_.added_at(); }

  [[nodiscard]] int fd() const { return doorbell_.fd(); }
  [[nodiscard]] bool is_ready() const { return has_rung_; }

  void drain(InputSink& sink, std::optional<Duration> slack) {
    open_.remove_if([](const Leg& leg) { return leg.is_closed && leg.worker.finished(); });
    for (Leg& leg : open_) leg.worker.start_if_refused();
    if (inherited_ && awaits_history()) return;
    if (slack >= kLeastSlackToGather && !is_shed_) read_lent_sockets();
    {
      const std::lock_guard lock(mutex_);
      is_draining_ = holds_history_ = false;
      if (has_rung_.exchange(false)) doorbell_.clear();
      draining_.swap(queue_);
      queued_bytes_ = 0;
      if (slack) longest_wait_ = *slack + kOverdueBy;
    }
    // Read only now, since the sink takes no chunk to have arrived after it.
    const LocalTime now = local_now();
    if (slack) legs_.set_slack(*slack);
    if (const std::optional<io::InputHandover> handed = std::exchange(inherited_, std::nullopt)) {
      std::vector<std::pair<io::Legs::Id, io::Chunk>> history;
      for (auto& [leg, chunk] : std::exchange(draining_, {}))
        history.emplace_back(leg->id, std::move(chunk));
      legs_.take_over(now, *handed, std::move(history), sink);
    }
    for (auto& [leg, chunk] : draining_) legs_.add(now, leg->id, std::move(chunk));
    draining_.clear();
    legs_.advance(now, sink);
    close_unneeded(now);
  }

 private:
  struct Leg {
    Leg(StreamUrl its_url, io::Legs::Id its_id, const std::string& its_name, EventSink& events)
        : url(std::move(its_url)),
          name(its_name),
          id(its_id),
          worker(io::Worker::Kind::kInput, its_name, events) {}

    StreamUrl url;
    std::string name;
    io::Legs::Id id;
    bool is_listed = true;
    // Changing these two needs the lock.
    bool is_closed = false;
    /// How its next chunk joins the last one that the queue kept.
    io::Join dropped = io::Join::kFollows;
    io::LentSocket socket;
    io::Worker worker;
  };

  [[nodiscard]] bool awaits_history() const {
    return std::ranges::any_of(open_, [this](const Leg& leg) {
      using enum io::LentSocket::History;
      return leg.url.is_udp() &&
             (leg.socket.history == kBeingRead ||
              (leg.socket.history == kUnread && local_now() < made_at_ + kLongestOpening));
    });
  }

  void read_lent_sockets() {
    is_draining_ = true;
    for (Leg& leg : open_) {
      if (leg.socket.read(local_now())) leg.worker.wake();
    }
  }

  void close_unneeded(LocalTime now) {
    for (Leg& leg : open_) {
      if (!leg.is_listed && !leg.is_closed && !legs_.is_needed(now, leg.id)) close(leg);
    }
  }

  void close(Leg& leg) {
    legs_.close(leg.id);
    const std::lock_guard lock(mutex_);
    leg.is_closed = true;
    leg.worker.request_stop();
    std::erase_if(queue_, [&leg](const auto& queued) { return queued.first == &leg; });
    if (queue_.empty() && has_rung_.exchange(false)) doorbell_.clear();
  }

  io::Legs::Id open(const StreamUrl& url, const std::string& name) {
    io::Legs::Kind kind{.is_slate = url.loop,
                        .has_one_writer = url.transport == Transport::kFile ||
                                          url.transport == Transport::kStandardStream,
                        .has_history = url.is_udp()};
    std::vector<io::Worker::Running> in_the_way;
    if (!url.is_udp()) in_the_way.push_back(is_predecessor_running());
    for (Leg& old : open_) {
      if (old.is_listed || !old.url.may_collide(url)) continue;
      kind.replaces_closed |= !old.is_closed;
      if (!old.is_closed) close(old);
      in_the_way.push_back(old.worker.running());
    }
    Leg& leg = open_.emplace_back(url, legs_.open(name, kind), name, events_);
    if (!url.caution.empty()) leg.worker.warn(url.caution);
    const io::ChunkHandler deliver = [this, &leg](io::Chunk chunk) { push(leg, std::move(chunk)); };
    leg.worker.start([&leg, deliver] { read(leg.url, leg.worker, deliver, leg.socket); },
                     std::move(in_the_way));
    return leg.id;
  }

  static void note_dropped(Leg& leg, const io::Chunk& chunk) {
    const bool is_new = chunk.join == io::Join::kNewSender || leg.dropped == io::Join::kNewSender;
    leg.dropped = is_new ? io::Join::kNewSender : io::Join::kAfterLoss;
  }

  void push(Leg& leg, io::Chunk chunk) {
    const size_t cost = chunk.bytes.size() + sizeof chunk;
    const std::lock_guard lock(mutex_);
    if (leg.is_closed) return;
    io::Join& dropped = leg.dropped;
    if (!holds_history_ && queued_bytes_ > kSmallQueueBytes &&
        local_now() - queued_since_ > longest_wait_) {
      for (const auto& [its_leg, old] : std::exchange(queue_, {})) note_dropped(*its_leg, old);
      queued_bytes_ = 0;
    }
    if (!holds_history_ && queued_bytes_ + cost > kMostQueuedBytes) return note_dropped(leg, chunk);
    if (dropped != io::Join::kFollows && chunk.join != io::Join::kNewSender) {
      chunk.join = dropped;
      chunk.under_way = true;
    }
    dropped = io::Join::kFollows;
    if (queue_.empty()) queued_since_ = local_now();
    if (!is_draining_ && !is_shed_ && !holds_history_ && !has_rung_.exchange(true))
      doorbell_.ring();
    queued_bytes_ += cost;
    queue_.emplace_back(&leg, std::move(chunk));
  }

  EventSink& events_;
  std::vector<StreamUrl> urls_;
  io::Legs legs_;
  LocalTime made_at_ = local_now();
  /// Until the legs have been given their histories.
  std::optional<io::InputHandover> inherited_;
  /// The queue takes those whole, and they wake nobody, since all are awaited. It needs the lock.
  bool holds_history_ = *is_predecessor_running();
  std::optional<io::SlateFile> slate_;
  Doorbell doorbell_;
  /// Changing it needs the lock.
  std::atomic<bool> has_rung_ = false;
  /// The queue is about to be taken, so nobody need be woken for it.
  std::atomic<bool> is_draining_ = false;
  /// The legs' own threads then empty the sockets, and wake nobody.
  std::atomic<bool> is_shed_ = false;
  InheritingMutex mutex_;
  std::vector<std::pair<Leg*, io::Chunk>> queue_;
  LocalTime queued_since_{};
  Duration longest_wait_ = kForever;
  size_t queued_bytes_ = 0;
  std::vector<std::pair<Leg*, io::Chunk>> draining_;
  /// With those that are still closing. Last, so that their threads end before the rest goes.
  std::list<Leg> open_;
};

Input::Input(const std::vector<StreamUrl>& legs, EventSink& events)
    : state_(std::make_unique<State>(events)) {
  set(legs);
}
Input::~Input() = default;

void Input::set(const std::vector<StreamUrl>& legs) { state_->set(legs); }
void Input::give_way_to(const std::vector<StreamUrl>& legs) { state_->give_way_to(legs); }
void Input::set_slate(const std::filesystem::path& file) { state_->set_slate(file); }
std::shared_ptr<const io::SlateClip> Input::poll_slate() { return state_->poll_slate(); }
bool Input::is_slate_awaited() const { return state_->is_slate_awaited(); }

io::InputHandover Input::hand_over() const { return state_->hand_over(); }
void Input::take_over(io::InputHandover handed) { state_->take_over(std::move(handed)); }
void Input::request_stop() { state_->request_stop(); }
bool Input::reads_udp() const { return state_->reads_udp(); }

void Input::set_shed(bool is_shed) { state_->set_shed(is_shed); }
LocalTime Input::added_at() const { return state_->added_at(); }

int Input::fd() const { return state_->fd(); }
bool Input::is_ready() const { return state_->is_ready(); }
void Input::drain(InputSink& sink, std::optional<Duration> slack) { state_->drain(sink, slack); }

}  // namespace lockstep

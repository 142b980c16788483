#include "os/io/srt_screen.h"

#include <fmt/format.h>
#include <srt/access_control.h>

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>

#include "core/base/host_address.h"
#include "os/net/os_clock.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

constexpr size_t kMostRefusalsKept = 64;
/// libsrt makes a call's buffers before it checks the key, and keeps them for this long.
constexpr Duration kFailedCallLasts = 2s;
/// In that time. From so many, all calls are slowed for a while.
constexpr size_t kManyFailedCalls = 3;
constexpr Duration kSlowedFor = 10s;
/// Only a program that does not wait for answers, or a crowd, gets so far. A host whose call has
/// failed must then wait its turn for that stream, and beyond twice as many for any.
constexpr size_t kMostFailedCalls = 64;
/// The first handshake that carries a key.
constexpr int kHandshakeWithKey = 5;

/// Never held during a call into libsrt, which holds locks of its own when it calls us.
InheritingMutex screens_mutex;

std::string explain_own_refusal(int reason) {
  if (reason == SRT_REJ_BADSECRET) return "its passphrase does not match";
  if (reason == SRT_REJ_UNSECURE) return "its passphrase does not match, as only one side has one";
  return reason == SRT_REJ_FILTER ? explain_srt_refusal(reason) : srt_rejectreason_str(reason);
}

bool allows(const StreamUrl& url, const Address& from) {
  return url.allowed.empty() ||
         std::ranges::any_of(url.allowed, [&](const Subnet& one) { return one.contains(from); });
}

}  // namespace

/// All of it needs the lock.
struct SrtScreen::State {
  /// By id, the oldest first.
  std::multimap<std::string, Stream, std::less<>> streams;
  /// The calls that were let through, until libsrt has accepted or refused them.
  std::map<SRTSOCKET, std::pair<Stream, LocalTime>> admitted;
  std::map<std::string, std::shared_ptr<const bool>> seats;
  std::vector<Refusal> refusals;
  struct FailedCall {
    LocalTime at;
    Address host;
    Stream stream;
  };
  std::deque<FailedCall> failed;
  LocalTime slowed_until = kLongAgo;

  [[nodiscard]] Stream find(std::string_view id) const {
    for (const std::string_view wanted : {id, std::string_view{}}) {
      if (const auto [first, end] = streams.equal_range(wanted); first != end)
        return std::prev(end)->second;
    }
    return nullptr;
  }

  /// Each receiver holds a copy. A hub's taker has its seats for all of its streams together.
  const std::shared_ptr<const bool>& seat_of(const StreamUrl& url) {
    auto& seat = seats[url.is_hub_stream ? "site " + url.site : "id " + url.stream_id];
    if (!seat) seat = std::make_shared<const bool>();
    return seat;
  }

  void refuse(Refusal refusal) {
    if (refusals.size() < kMostRefusalsKept) refusals.push_back(std::move(refusal));
  }

  /// Notes the refusal if it is.
  bool is_full(const Stream& stream, const Address& from) {
    if (stream->is_input || seat_of(*stream).use_count() <= stream->most_receivers) return false;
    refuse({from, stream,
            fmt::format("the limit is {} receiver{}", stream->most_receivers,
                        stream->most_receivers == 1 ? "" : "s")});
    return true;
  }

  bool must_wait(const Stream& stream, const Address& from) {
    const LocalTime since = local_now() - kFailedCallLasts;
    while (!failed.empty() && failed.front().at < since) failed.pop_front();
    return failed.size() >= kMostFailedCalls && std::ranges::any_of(failed, [&](const auto& call) {
             return call.host == host_address(from) &&
                    (call.stream == stream || failed.size() >= 2 * kMostFailedCalls);
           });
  }

  /// Returns what to tell a caller that is refused, or 0.
  int objection(const Stream& stream, const Address& from, int handshake) {
    if (!stream) {
      refuse({from, stream, "its stream id does not match"});
      return SRT_REJX_FORBIDDEN;
    }
    if (!allows(*stream, from)) {
      refuse({from, stream, "its address is not allowed"});
      return SRT_REJX_UNAUTHORIZED;
    }
    if (handshake < kHandshakeWithKey && !stream->passphrase.empty()) {
      refuse({from, stream, "its SRT is older than 1.3, and so cannot show the passphrase"});
      return SRT_REJX_UNAUTHORIZED;
    }
    if (must_wait(stream, from)) {
      refuse({from, stream, "too many calls from its address have just failed"});
      return SRT_REJX_OVERLOAD;
    }
    return is_full(stream, from) ? SRT_REJX_OVERLOAD : 0;
  }
};

namespace {

/// What a listening socket's key stands for.
struct Post {
  std::weak_ptr<SrtScreen::State> screen;
  std::weak_ptr<SrtPeers> peers;
};

std::map<const void*, Post> posts;

int turn_away(SRTSOCKET caller, int reason) {
  srt_setrejectreason(caller, reason);
  return -1;
}

// libsrt takes an exception for a refusal.
int judge(void* key, SRTSOCKET caller, int handshake, const sockaddr* from, const char* id) {
  on_srt_refusal({});
  const Address address = address_of(*from);
  std::unique_lock lock(screens_mutex);
  const Post post = posts.contains(key) ? posts.at(key) : Post{};
  const std::shared_ptr<SrtScreen::State> screen = post.screen.lock();
  const SrtScreen::Stream stream = screen ? screen->find(id) : nullptr;
  const int objection = screen ? screen->objection(stream, address, handshake) : SRT_REJX_DOWN;
  if (objection == 0) screen->admitted[caller] = {stream, local_now()};
  lock.unlock();
  if (objection != 0) return turn_away(caller, objection);

  on_srt_refusal([post, stream, address, caller](int reason) {
    const std::lock_guard later(screens_mutex);
    if (const auto still = post.screen.lock()) {
      still->admitted.erase(caller);
      still->failed.push_back({local_now(), host_address(address), stream});
      if (still->failed.size() >= kManyFailedCalls) still->slowed_until = local_now() + kSlowedFor;
      still->refuse({address, stream, explain_own_refusal(reason)});
    }
  });
  set_srt_options(caller, *stream);
  if (const auto peers = stream->is_input ? nullptr : post.peers.lock())
    peers->expect(local_now(), address);
  return 0;
}

}  // namespace

SrtScreen::SrtScreen() : state_(std::make_shared<State>()) {}

SrtScreen::~SrtScreen() = default;

void SrtScreen::add(Stream stream) {
  const std::lock_guard lock(screens_mutex);
  const std::string id = stream->stream_id;
  state_->streams.emplace(id, std::move(stream));
}

void SrtScreen::remove(const Stream& stream) {
  const std::lock_guard lock(screens_mutex);
  const auto [first, end] = state_->streams.equal_range(stream->stream_id);
  const auto own = std::find_if(first, end, [&](const auto& one) { return one.second == stream; });
  if (own != end) state_->streams.erase(own);
}

void SrtScreen::guard(SRTSOCKET socket, const std::shared_ptr<SrtPeers>& peers,
                      std::string_view failure) {
  {
    const std::lock_guard lock(screens_mutex);
    std::erase_if(posts, [](const auto& post) { return post.second.peers.expired(); });
    posts[peers.get()] = {state_, peers};
  }
  srt_checked(srt_listen_callback(socket, judge, peers.get()), failure);
}

SrtScreen::Stream SrtScreen::seat(SrtSocket& caller) {
  const std::lock_guard lock(screens_mutex);
  const auto call = state_->admitted.extract(caller.id());
  if (call.empty()) return nullptr;
  const Stream& stream = call.mapped().first;
  // Several may have called for the last seat at once.
  if (state_->find(stream->stream_id) != stream || state_->is_full(stream, caller.peer()))
    return nullptr;
  caller.keep(state_->seat_of(*stream));
  return stream;
}

bool SrtScreen::has_failing_callers() const {
  const std::lock_guard lock(screens_mutex);
  return local_now() < state_->slowed_until;
}

std::vector<SrtScreen::Refusal> SrtScreen::take_refusals() {
  const std::lock_guard lock(screens_mutex);
  // libsrt does not tell of every call that comes to nothing.
  const LocalTime stale = local_now() - 10s;
  std::erase_if(state_->admitted, [stale](const auto& one) { return one.second.second < stale; });
  return std::exchange(state_->refusals, {});
}

}  // namespace lockstep::io

#include "bench/cost/crowd.h"

#include <fmt/format.h>

#include "core/feed/cause.h"
#include "lab/virtual/virtual_host.h"
#include "os/net/scheduling.h"
#include "os/net/udp_sender.h"

namespace lockstep::lab {
namespace {

/// For the relay, the source, the real edges and the lab.
constexpr size_t kCoresLeftFree = 8;
/// A thread takes its stand-ins' turns in batches.
constexpr Duration kShortestSleep = 1ms;
constexpr Duration kComeAfter = 4s;

}  // namespace

class StandIn final : VirtualMachine {
 public:
  StandIn(const World& world, UtcTime issued, const Crowd::Plan& plan, size_t number)
      : plan_(plan),
        // The relay keeps its routes by address, as it would for real sites.
        socket_(Address::v4(0x7F80'0001 + static_cast<std::uint32_t>(number), 0)),
        random_(number) {
    const std::string name = fmt::format("stand-in-{}", number);
    const SecretSeed seed = keyed_digest({}, bytes_of(name));
    host_.emplace(
        VirtualHost::Setup{{.region = "eu", .join = {plan.relay.known_as}},
                           world.authority().admit(name, Role::kEdge, seed, issued, issued + 48h),
                           seed,
                           world.feed_settings(world.first_edge())},
        disk_, static_cast<VirtualMachine&>(*this));
  }

  /// Returns when it wants its next turn.
  LocalTime take_turn_if_due() {
    if (local_now() < wake_) return wake_;
    // A turn in virtual time takes no time, so reading, which does, comes before it.
    while (const ReceivedDatagram* datagram = receiver_.next()) {
      if (random_.chance(plan_.loss)) continue;
      host_->host().handle_datagram(local_now(), datagram->arrived, 0, plan_.relay.known_as,
                                    datagram->bytes);
    }
    wake_ = host_->take_turn([](Host& /*host*/) {});
    sender_.flush();
    return wake_;
  }

  /// By feed, the frames that it had in time, in order.
  std::map<std::string, std::vector<FrameNumber>> had;

 private:
  [[nodiscard]] LocalTime now() const override { return local_now(); }
  [[nodiscard]] UtcTime date() const override { return utc_now(); }
  void play(const std::string& feed, const FramePtr& frame) override {
    had[feed].push_back(frame->number);
  }

  void report(Event event) override {
    if (event.name != "gap" || *event.field<std::string>("cause") != to_string(Cause::kTooLate)) {
      return;
    }
    for (FrameNumber number = *event.field<std::uint64_t>("first");
         number <= *event.field<std::uint64_t>("last"); ++number) {
      had[*event.field<std::string>("feed")].push_back(number);
    }
  }

  MutableBytes add_datagram(LineIndex /*line*/, const Address& to, size_t size) override {
    if (to == plan_.relay.known_as && !random_.chance(plan_.loss)) {
      return sender_.add(plan_.relay.listen, size);
    }
    lost_.resize(size);
    return lost_;
  }

  Crowd::Plan plan_;
  UdpSocket socket_;
  UdpReceiver receiver_{socket_};
  UdpSender sender_{socket_};
  Random random_;
  Bytes lost_;
  LocalTime wake_ = kLongAgo;
  VirtualHost::Disk disk_;
  std::optional<VirtualHost> host_;
};

Crowd::Crowd(const World& world, const TrueClock& clock, const Plan& plan) : world_(world) {
  for (size_t number = 0; number < plan.size; ++number) {
    stand_ins_.push_back(std::make_unique<StandIn>(world, clock.date_at_zero - 24h, plan, number));
  }
  const size_t threads =
      std::min(plan.size, std::max(usable_cores(), kCoresLeftFree + 1) - kCoresLeftFree);
  for (size_t first = 0; first < threads; ++first) {
    threads_.emplace_back([this, first, threads](const std::stop_token& stop) {
      sleep_until(local_now() + kComeAfter);
      while (!stop.stop_requested()) {
        LocalTime wake = kNever;
        for (size_t index = first; index < stand_ins_.size(); index += threads) {
          wake = std::min(wake, stand_ins_[index]->take_turn_if_due());
        }
        sleep_until(std::max(wake, local_now() + kShortestSleep));
      }
    });
  }
}

Crowd::~Crowd() = default;

std::vector<std::uint64_t> Crowd::finish() {
  threads_.clear();
  std::vector<std::uint64_t> missed(stand_ins_.size());
  const auto due =
      static_cast<FrameNumber>(to_seconds(world_.scenario().length) * world_.scenario().feed.fps);
  for (size_t feed = 0; feed < world_.feeds(); ++feed) {
    const std::string name(world_.feed_name(feed));
    FrameNumber end = due;
    for (const auto& stand_in : stand_ins_) {
      for (const FrameNumber number : stand_in->had[name]) end = std::max(end, number);
    }
    for (size_t index = 0; index < stand_ins_.size(); ++index) {
      missed[index] += due - std::ranges::count_if(stand_ins_[index]->had[name], [&](auto number) {
                         return number >= end - due && number < end;
                       });
    }
  }
  return missed;
}

}  // namespace lockstep::lab

#include "bench/cost/stand_in.h"

#include <fmt/format.h>

namespace lockstep::lab {
namespace {}  // namespace

StandIn::StandIn(const World& world, const TrueClock& clock, const Plan& plan, Post& post,
                 size_t child, size_t number)
    : world_(world), clock_(clock), plan_(plan), post_(post), child_(child), random_(number) {
  const std::string name = fmt::format("stand-in-{}", number);
  const SecretSeed seed = keyed_digest({}, bytes_of(name));
  const UtcTime issued = clock.date_at_zero - 24h;
  const Placement& first = plan.relays[number % plan.relays.size()];
  host_.emplace(
      VirtualHost::Setup{{.region = "eu", .join = {first.known_as}},
                         world.authority().admit(name, Role::kEdge, seed, issued, issued + 48h),
                         seed,
                         world.feed_settings(world.first_edge())},
      disk_, static_cast<VirtualMachine&>(*this));
}

void StandIn::receive(LocalTime arrived, const Card::Run& run) {
  const auto relay = std::ranges::find(plan_.relays, run.from, &Placement::listen);
  if (relay == plan_.relays.end()) return;
  inbox_.push_back(
      {arrived, relay->known_as, run.segment_bytes, {run.bytes.begin(), run.bytes.end()}});
}

void StandIn::take_turn() {
  const LocalTime present = local_now();
  if (wake_ == kLongAgo) wake_ = present;
  while (true) {
    // As the program does, it lets arrivals wait for a turn that is near.
    const LocalTime heard = inbox_.empty() ? kNever : inbox_.front().at + host_->host().patience();
    const LocalTime turn = std::max(now_, std::min(wake_, heard));
    if (turn > present) break;
    now_ = turn;
    wake_ = host_->take_turn([this](Host& /*host*/) {
      for (; !inbox_.empty() && inbox_.front().at <= now_; inbox_.pop_front()) {
        deliver(inbox_.front());
      }
    });
  }
  post_draft();
}

void StandIn::deliver(Arrival& arrival) {
  const TrueTime time = clock_.at(arrival.at);
  const bool is_measured = time >= kMeasuredStart && time < world_.measured_end();
  for (MutableBytes rest = arrival.bytes; !rest.empty();) {
    const MutableBytes datagram = rest.first(std::min(arrival.segment_bytes, rest.size()));
    rest = rest.subspan(datagram.size());
    if (is_measured) bytes_received_ += datagram.size() + kIpv4UdpBytes;
    if (random_.chance(plan_.loss)) continue;
    host_->host().handle_datagram(now_, arrival.at, 0, arrival.from, datagram);
  }
}

MutableBytes StandIn::add_datagram(LineIndex /*line*/, const Address& to, size_t size) {
  post_draft();
  const auto relay = std::ranges::find(plan_.relays, to, &Placement::known_as);
  if (relay != plan_.relays.end() && !random_.chance(plan_.loss)) {
    draft_ = {now_ + kRoundTrip, child_, relay->listen};
  }
  draft_.bytes.resize(size);
  return draft_.bytes;
}

void StandIn::post_draft() {
  if (draft_.to != Address{}) post_.push(std::exchange(draft_, {}));
}

}  // namespace lockstep::lab

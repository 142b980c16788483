#include "core/tree/uplink.h"

#include <ranges>

namespace lockstep {
namespace {

/// The rest is for clock error and the last packet of a turn.
constexpr double kShareOfUplink = 0.97;
constexpr Duration kBurst = 10ms;
constexpr Duration kLongestRest = 25ms;
constexpr int kSharingRounds = 4;

/// A server's link carries the reserve and the parity for every edge below it.
double shares_of(const Child& child) { return child.role == Role::kEdge ? 1 : 3; }

}  // namespace

void Uplink::send(LocalTime now, std::vector<Child*>& children) {
  // A source's input comes in batches already.
  if (now < next_wake_ && !context_.leading) return;
  next_wake_ = now + kLongestRest;
  if (children.empty() || !context_.clock.has_mapping()) return;
  const FeedTime newest = context_.feed.frontier().capture;
  if (std::exchange(newest_capture_, newest) != newest) flowed_at_ = now;

  const SendTurn turn{context_.links, counters_, now, context_.clock.to_feed(now),
                      context_.uplink_bps.value_or(1e12) / static_cast<double>(children.size())};
  if (context_.uplink_bps) {
    share(turn, children);
  } else {
    for (Child* child : children) child->link.send(turn, context_.feed, 1e12);
  }
  // Children stop expecting pulses a second after the last frame.
  const bool flowing = now < flowed_at_ + 2s;
  for (Child* child : children) {
    child->link.finish_turn(turn, flowing);
    next_wake_ = std::min(next_wake_, child->link.next_wake());
  }
}

void Uplink::share(const SendTurn& turn, std::vector<Child*>& children) {
  // Everything that the node sends is charged, not only the feed.
  const std::uint64_t total = context_.links.wire_bytes_sent();
  bucket_.spend(static_cast<double>(total - std::exchange(bytes_charged_, total)));
  bucket_.refill(turn.now, kShareOfUplink * *context_.uplink_bps, kBurst);

  const auto first = static_cast<std::ptrdiff_t>(std::exchange(reached_, 0) % children.size());
  std::ranges::rotate(children, children.begin() + first);

  // The source serves relays first, so edges that turn to it for a few symbols get what is left.
  const auto waits = [&](const Child* child) {
    return context_.role == Role::kSource && child->role == Role::kEdge && !child->is_served();
  };
  double left = bucket_.bytes();
  for (const bool waiting : {false, true}) {
    auto group =
        children | std::views::filter([&](const Child* child) { return waits(child) == waiting; });
    // Equal shares, and what some leave goes to the rest: one child's trouble cannot starve
    // another.
    double wanting = 0;
    for (const Child* child : group) wanting += shares_of(*child);
    for (int round = 0; round < kSharingRounds && wanting > 0 && (round == 0 || left > 0);
         ++round) {
      const double each = left / std::exchange(wanting, 0);
      for (Child* child : group) {
        if (round > 0 && !child->link.wants_more()) continue;
        if (round == 0 && left > 0) ++reached_;
        left -= child->link.send(turn, context_.feed, std::min(each * shares_of(*child), left));
        if (child->link.wants_more()) wanting += shares_of(*child);
      }
    }
  }
}

}  // namespace lockstep

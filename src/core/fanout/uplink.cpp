#include "core/fanout/uplink.h"

#include "core/base/prefetch.h"

namespace lockstep {
namespace {

/// The rest is for clock error and the last packet of a turn.
constexpr double kShareOfUplink = 0.97;
constexpr Duration kBurst = 10ms;
/// What was sent beyond the rate longer ago than this has left the line, one way or the other.
constexpr Duration kLongestQueue = 50ms;
/// About ten times what a message takes to handle.
constexpr Duration kSpacingPerChild = 45us;
constexpr Duration kLongestSpacingOfMember = 48ms;
constexpr int kSharingRounds = 4;
constexpr double kNoLimit = 1e12;
/// So that load still spreads over relays that have no stated uplink, and too little to do to
/// measure their processors.
constexpr double kChildrenWithoutLimit = 1000;
/// An edge that only just fitted stays a member when the feed's rate wavers.
constexpr double kMostLoad = 1.1;
/// The children's margins cover messages up to this share. Only those to a very large set take
/// more.
constexpr double kShareForMessages = 0.1;
/// Enough guests to use what the members leave of a processor.
constexpr size_t kMembersForEachGuest = 5;
constexpr size_t kFewGuests = 4;
/// A dead relay's children ask for much at first, which makes the processor look smaller than it
/// is.
constexpr Duration kRush = 2s;
/// A line may have room for many during a slate, and hearing this many takes a fiftieth of a core.
constexpr size_t kGuestsOfAFullLine = 100;

using Place = Child::Place;

/// A relay's link carries the parity for every edge below it.
double shares_of(const Child& child) { return child.role() == Role::kEdge ? 1 : 3; }

}  // namespace

double RateCap::allowance(LocalTime now, std::optional<double> bps, std::uint64_t bytes_sent) {
  const std::uint64_t charged = std::exchange(bytes_charged_, bytes_sent);
  if (!bps) return kNoLimit;
  bucket_.spend(static_cast<double>(bytes_sent - charged));
  bucket_.refill(now, kShareOfUplink * *bps, kBurst);
  bucket_.forgive_debt_beyond(kLongestQueue);
  return bucket_.bytes();
}

std::optional<double> Uplink::line_bps() const {
  return tighter(context_.links.lines()[line_].uplink_bps, gauge_.bps());
}

std::optional<double> Uplink::bits_per_second() const {
  const std::optional<double> bps =
      tighter(line_bps(), tighter(context_.rates.uplink_ceiling_bps,
                                  context_.rates.lines.at(line_).uplink_ceiling_bps));
  if (!bps) return bps;
  return *bps - std::clamp(routed_bps_ - (kShareForMessages * *bps), 0.0, *bps / 2);
}

double Uplink::feed_bps() const {
  return context_.feed.has_epoch() ? context_.feed.beacon().full_bps() : 0;
}

double Uplink::bps_for(Role child) const {
  // Long hops carry more parity, and a source must also catch up after a takeover.
  const double feeds = child == Role::kEdge ? 1.22 : context_.role == Role::kSource ? 1.5 : 1.35;
  return feeds * wire_bps(feed_bps());
}

bool Uplink::is_overloaded() const {
  return comfortable_bps() > kMostLoad * bits_per_second().value_or(kNoLimit);
}

bool Uplink::is_sick(const Child& child) const {
  if (child.role() == Role::kEdge) return false;
  const Terms& terms = child.terms();
  // A backup is given only what its child's line has left, which says nothing of the line.
  const double its_bps = child.is_subscribed() ? terms.kbps * 1e3 / terms.stripe.share() : kNoLimit;
  return std::min(its_bps, kMostLoad * bps_for(child.role())) * (1 - (terms.loss_percent / 100.0)) <
         wire_bps(context_.feed.beacon());
}

void Uplink::seat(LocalTime now, std::span<Child* const> children) {
  const auto rank_of = [&](const Child& child) {
    // One that is out of reach may be dead, and must not hold a member's share.
    return std::tuple(child.is_out_of_reach(now), child.role() == Role::kEdge, is_sick(child),
                      !child.is_subscribed(), child.senior_since(), child.path());
  };
  std::vector<std::pair<decltype(rank_of(*children[0])), Child*>> queue;
  std::vector<UplinkGauge::Reading> readings;
  for (Child* child : children) {
    if (!child->is_out_of_reach(now)) readings.push_back(child->reading());
    if (is_sick(*child)) child->lose_seniority(now);
    queue.emplace_back(rank_of(*child), child);
  }
  gauge_.observe(now, std::move(readings), comfortable_bps());
  std::ranges::sort(queue);
  members_.clear();
  guests_.clear();
  subscribers_ = waiting_ = 0;
  relay_bps_ = edge_bps_ = sick_bps_ = 0;
  double asking_bps = 0;
  for (const auto& [rank, child] : queue) {
    const double child_bps = bps_for(child->role()) * child->terms().stripe.share();
    const bool counts = child->is_subscribed() && !child->is_out_of_reach(now);
    if (!child->is_subscribed() && !is_sick(*child)) asking_bps += bps_for(child->role());
    if (counts) {
      ++subscribers_;
      (child->role() == Role::kEdge ? edge_bps_ : relay_bps_) += child_bps;
      if (is_sick(*child)) sick_bps_ += child_bps;
    }
    const double ahead_bps = is_sick(*child) ? asking_bps : 0;
    // However thin the line, one child is served as well as may be.
    const bool fits = counts && (comfortable_bps() + ahead_bps <=
                                     kMostLoad * bits_per_second().value_or(kNoLimit) ||
                                 (members_.empty() && ahead_bps == 0));
    place(now, *child, fits);
  }
  if (now > queued_at_ + kRush) queued_since_ = queued_at_;
  set_shares();
}

void Uplink::place(LocalTime now, Child& child, bool fits) {
  (fits ? members_ : guests_).push_back({&child, child.rests_until()});
  if (fits) return child.set_place(Place::kMember);
  // One that was turned away falls silent, which must not let it back in.
  const bool is_silent = child.is_out_of_reach(now);
  const bool is_turned_away = is_silent ? child.is(Place::kTurnedAway) : is_crowded();
  child.set_place(is_turned_away ? Place::kTurnedAway : Place::kGuest);
  if (!is_silent && child.is_waiting(now)) ++waiting_;
  if (waiting_ < kFewGuests) return;
  if (now > std::exchange(queued_at_, now) + kRush) queued_since_ = now;
}

bool Uplink::is_crowded() const {
  // One that asks as a backup may be about to subscribe, so each guest counts against a free seat.
  const double free_seats =
      std::max(bits_per_second().value_or(kNoLimit) - comfortable_bps(), 0.0) /
      bps_for(Role::kEdge);
  const bool is_rush = queued_at_ < queued_since_ + kRush;
  const size_t standing =
      context_.rates.is_bound_by_processor
          ? std::max(kFewGuests, members_.size() / (is_rush ? 1 : kMembersForEachGuest))
          : kGuestsOfAFullLine;
  return static_cast<double>(waiting_) >= free_seats + static_cast<double>(standing);
}

void Uplink::set_shares() {
  double shares = 0;
  for (const Seat& seat : members_) shares += shares_of(*seat.child);
  const double bps = kShareOfUplink * bits_per_second().value_or(kNoLimit);
  const double even_share = bps / static_cast<double>(std::max<size_t>(subscribers_, 1));
  for (const Seat& seat : members_) {
    seat.child->set_share(std::max(even_share, bps * shares_of(*seat.child) / shares));
  }
  for (const Seat& seat : guests_) {
    seat.child->set_share(seat.child->is_subscribed() ? even_share : bps);
  }
}

Room Uplink::room_for(Role asker, const Child* child) const {
  const bool is_member = child != nullptr && child->is(Place::kMember);
  const bool is_counted = child != nullptr && child->is_subscribed();
  // Relays do not wait for edges, which can go elsewhere, nor sound relays for sick ones.
  const double yielding = asker == Role::kEdge                  ? 0
                          : child != nullptr && is_sick(*child) ? edge_bps_
                                                                : edge_bps_ + sick_bps_;
  const double others = comfortable_bps() - yielding -
                        (is_counted ? bps_for(asker) * child->terms().stripe.share() : 0);
  const double whole = bits_per_second().value_or(kChildrenWithoutLimit * bps_for(Role::kEdge));
  const double fits = std::clamp((whole - others) / bps_for(asker), 0.0, 9999.0);
  // Those that get nothing ask the most, and hearing them would take the members' time.
  const bool is_left_out = context_.rates.is_bound_by_processor && !is_member && fits < 1;
  const Duration spacing = (std::ssize(members_) + std::ssize(guests_)) * kSpacingPerChild;
  return {.spare = std::max<std::uint16_t>(static_cast<std::uint16_t>(fits),
                                           is_member || others < 1 ? 1 : 0),
          .load_percent = static_cast<std::uint8_t>(
              std::clamp(std::ceil(100 * (others + bps_for(asker)) / whole), 0.0, 255.0)),
          .children = static_cast<std::uint16_t>(subscribers_),
          .spacing = to_millis16(is_left_out ? kLongestSpacing
                                             : std::min(spacing, kLongestSpacingOfMember)),
          .turns_away = asker == Role::kEdge &&
                        (child != nullptr && child->has_order() ? child->is(Place::kTurnedAway)
                                                                : is_crowded())};
}

std::optional<std::uint32_t> Uplink::room_for_orphans() const {
  if (!bits_per_second()) return std::nullopt;
  const double each = std::max(kFeedsForEachEdge * feed_bps(), bps_for(Role::kEdge));
  const double edges = edge_bps_ / bps_for(Role::kEdge);
  return static_cast<std::uint32_t>(
      std::clamp(((*bits_per_second() - relay_bps_) / each) - edges, 0.0, 9999.0));
}

double Uplink::send(const SendTurn& turn, Allowance given) {
  const LineCounters& by_all_feeds = context_.links.counters().lines.at(line_);
  const std::uint64_t before = context_.links.wire_bytes_sent();
  given.line = std::min(
      {given.line,
       cap_.allowance(turn.now, line_bps(),
                      by_all_feeds.bytes_sent + (by_all_feeds.packets_sent * kIpUdpBytes)),
       share_cap_.allowance(turn.now, context_.rates.lines.at(line_).uplink_bps, bytes_served_)});
  const double bytes = serve_all(turn, given);
  bytes_served_ += context_.links.wire_bytes_sent() - before;
  return bytes;
}

double Uplink::serve_all(const SendTurn& turn, Allowance given) {
  const double allowance = given.line;
  double left = allowance;
  const auto serve_guest = [&](Seat& seat, double most) {
    const double processor_left = given.processor - (allowance - left);
    // Even a look at a child takes time, and a full relay may have thousands of guests.
    if (processor_left <= 0) return;
    left -= serve(seat, turn, std::min({most, left, processor_left}));
  };
  if (allowance >= kNoLimit / 2) {
    for (Seat& seat : members_) left -= serve(seat, turn, left);
    for (Seat& seat : guests_) serve_guest(seat, left);
    return allowance - left;
  }
  if (!members_.empty()) {
    const size_t first = std::exchange(reached_, 0) % members_.size();
    std::ranges::rotate(members_, members_.begin() + static_cast<std::ptrdiff_t>(first));
  }
  left -= share_evenly(turn, left, true);
  for (Seat& seat : guests_) {
    serve_guest(seat, seat.child->urgent_bytes(turn.now, bps_for(seat.child->role())));
  }
  if (left > 0) left -= share_evenly(turn, left, false);
  for (Seat& seat : guests_) {
    if (left > 0 && seat.child->wants_more()) serve_guest(seat, left);
  }
  return allowance - left;
}

double Uplink::serve(Seat& seat, const SendTurn& turn, double allowance) const {
  if (turn.now < seat.rests_until) return 0;
  prefetch(*seat.child);
  const double bytes = seat.child->send(turn, context_.feed, allowance);
  seat.rests_until = seat.child->rests_until();
  return bytes;
}

LocalTime Uplink::next_wake(LocalTime now) const {
  LocalTime wake = kNever;
  for (const std::vector<Seat>* seats : {&members_, &guests_}) {
    for (const Seat& seat : *seats) {
      wake = std::min(wake, now < seat.rests_until ? seat.rests_until : seat.child->next_wake());
      if (wake <= now) return wake;
    }
  }
  return wake;
}

double Uplink::share_evenly(const SendTurn& turn, double allowance, bool is_urgent) {
  std::vector<Seat*> wanting;
  for (Seat& seat : members_) {
    if (turn.now >= seat.rests_until && (is_urgent || seat.child->wants_more())) {
      wanting.push_back(&seat);
    }
  }
  double left = allowance;
  // What some leave goes to the rest.
  for (int round = 0; round < kSharingRounds && !wanting.empty() && (round == 0 || left > 0);
       ++round) {
    double shares = 0;
    for (const Seat* seat : wanting) shares += shares_of(*seat->child);
    const double each = left / shares;
    std::erase_if(wanting, [&](Seat* seat) {
      if (is_urgent && round == 0 && left > 0) reached_ = seat - members_.data() + 1;
      Child& child = *seat->child;
      const double share = std::min(each * shares_of(child), left);
      const double most = is_urgent ? child.urgent_bytes(turn.now, bps_for(child.role())) : share;
      left -= serve(*seat, turn, std::min(share, most));
      return !child.wants_more() || most < share;
    });
  }
  return allowance - left;
}

}  // namespace lockstep

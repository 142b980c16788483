#include "core/fanout/uplink.h"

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

std::optional<double> Uplink::bits_per_second() const {
  return tighter(context_.links.lines()[line_].uplink_bps, context_.rates.uplink_ceiling_bps);
}

double Uplink::bps_for(Role child) const {
  // Long hops carry more parity, and a source must also catch up after a takeover.
  const double feeds = child == Role::kEdge ? 1.22 : context_.role == Role::kSource ? 1.5 : 1.35;
  return feeds * wire_bps(context_.feed.has_epoch() ? context_.feed.beacon() : Beacon{});
}

bool Uplink::is_overloaded() const {
  return comfortable_bps() > kMostLoad * bits_per_second().value_or(kNoLimit);
}

void Uplink::seat(LocalTime now, std::vector<Child*> children) {
  // One that is out of reach may be dead, and must not hold a member's share.
  std::ranges::sort(children, {}, [&](const Child* child) {
    return std::tuple(child->is_out_of_reach(now), child->role() == Role::kEdge,
                      !child->is_subscribed(), child->subscribed_at(), child->path());
  });
  members_.clear();
  guests_.clear();
  subscribers_ = 0;
  relay_bps_ = edge_bps_ = 0;
  double shares = 0;
  for (Child* child : children) {
    const bool counts = child->is_subscribed() && !child->is_out_of_reach(now);
    if (counts) {
      ++subscribers_;
      (child->role() == Role::kEdge ? edge_bps_ : relay_bps_) +=
          bps_for(child->role()) * child->terms().stripe.share();
    }
    // However thin the line, one child is served as well as may be.
    const bool fits = counts && (!is_overloaded() || members_.empty());
    (fits ? members_ : guests_).push_back(child);
    if (fits) shares += shares_of(*child);
  }
  const double bps = kShareOfUplink * bits_per_second().value_or(kNoLimit);
  const double even_share = bps / static_cast<double>(std::max<size_t>(subscribers_, 1));
  for (Child* child : members_)
    child->set_share(std::max(even_share, bps * shares_of(*child) / shares));
  for (Child* child : guests_) child->set_share(child->is_subscribed() ? even_share : bps);
}

Room Uplink::room_for(Role asker, const Child* child) const {
  const bool is_member = std::ranges::find(members_, child) != members_.end();
  const bool is_counted = child != nullptr && child->is_subscribed();
  // Relays do not wait for edges, which can go elsewhere.
  const double others = relay_bps_ + (asker == Role::kEdge ? edge_bps_ : 0) -
                        (is_counted ? bps_for(asker) * child->terms().stripe.share() : 0);
  const double whole = bits_per_second().value_or(kChildrenWithoutLimit * bps_for(Role::kEdge));
  const double fits = std::clamp((whole - others) / bps_for(asker), 0.0, 9999.0);
  // Those that get nothing ask the most, and hearing them would take the members' time.
  const bool is_left_out = context_.rates.is_bound_by_processor && !is_member && fits < 1;
  const Duration spacing = (std::ssize(members_) + std::ssize(guests_)) * kSpacingPerChild;
  return {.spare = std::max<std::uint16_t>(static_cast<std::uint16_t>(fits),
                                           is_member || subscribers_ == 0 ? 1 : 0),
          .load_percent = static_cast<std::uint8_t>(
              std::clamp(std::ceil(100 * (others + bps_for(asker)) / whole), 0.0, 255.0)),
          .children = static_cast<std::uint16_t>(subscribers_),
          .spacing = to_millis16(is_left_out ? kLongestSpacing
                                             : std::min(spacing, kLongestSpacingOfMember))};
}

std::optional<std::uint32_t> Uplink::room_for_orphans() const {
  if (!bits_per_second()) return std::nullopt;
  const double feed_bps = context_.feed.has_epoch() ? context_.feed.beacon().bits_per_second : 0;
  const double each = std::max(kFeedsForEachEdge * feed_bps, bps_for(Role::kEdge));
  const double edges = edge_bps_ / bps_for(Role::kEdge);
  return static_cast<std::uint32_t>(
      std::clamp(((*bits_per_second() - relay_bps_) / each) - edges, 0.0, 9999.0));
}

double Uplink::send(const SendTurn& turn, Allowance given) {
  const LineCounters& sent = context_.links.counters().lines.at(line_);
  const double allowance =
      std::min(given.line, cap_.allowance(turn.now, context_.links.lines()[line_].uplink_bps,
                                          sent.bytes_sent + (sent.packets_sent * kIpUdpBytes)));
  double left = allowance;
  const auto serve_guest = [&](Child* child, double most) {
    const double processor_left = given.processor - (allowance - left);
    left -= child->send(turn, context_.feed, std::min({most, left, processor_left}));
  };
  if (allowance >= kNoLimit / 2) {
    for (Child* child : members_) left -= child->send(turn, context_.feed, left);
    for (Child* child : guests_) serve_guest(child, left);
    return allowance - left;
  }
  if (!members_.empty()) {
    const size_t first = std::exchange(reached_, 0) % members_.size();
    std::ranges::rotate(members_, members_.begin() + static_cast<std::ptrdiff_t>(first));
  }
  left -= share_evenly(turn, left, true);
  for (Child* child : guests_) {
    serve_guest(child, child->urgent_bytes(turn.now, bps_for(child->role())));
  }
  if (left > 0) left -= share_evenly(turn, left, false);
  for (Child* child : guests_) {
    if (left > 0 && child->wants_more()) serve_guest(child, left);
  }
  return allowance - left;
}

double Uplink::share_evenly(const SendTurn& turn, double allowance, bool is_urgent) {
  std::vector<Child*> wanting;
  std::ranges::copy_if(members_, std::back_inserter(wanting),
                       [&](const Child* child) { return is_urgent || child->wants_more(); });
  double left = allowance;
  // What some leave goes to the rest.
  for (int round = 0; round < kSharingRounds && !wanting.empty() && (round == 0 || left > 0);
       ++round) {
    double shares = 0;
    for (const Child* child : wanting) shares += shares_of(*child);
    const double each = left / shares;
    std::erase_if(wanting, [&](Child* child) {
      if (is_urgent && round == 0 && left > 0) ++reached_;
      const double share = std::min(each * shares_of(*child), left);
      const double most = is_urgent ? child->urgent_bytes(turn.now, bps_for(child->role())) : share;
      left -= child->send(turn, context_.feed, std::min(share, most));
      return !child->wants_more() || most < share;
    });
  }
  return allowance - left;
}

}  // namespace lockstep

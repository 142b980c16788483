#include "core/fanout/child.h"

#include <cmath>

namespace lockstep {
namespace {

/// Longer than a dropout, so that a child finds its feed flowing when its line returns.
constexpr Duration kSubscriptionLasts = 1s;
/// A backup must not go on for long by a stale list of what is lacking.
constexpr Duration kFillLasts = 60ms;
/// With no order for this long, its line has probably dropped out.
constexpr Duration kFewOrders = 120ms;
constexpr Duration kOutOfReach = 250ms;
constexpr Duration kLossIsStale = 1500ms;
/// One turn in a keyframe may pass over a guest that is served in full.
constexpr Duration kWaitsAfter = 300ms;
/// An ordinary frame leaves in one piece.
constexpr Duration kBurst = 8ms;
/// Sends are gathered for this long while a link is at its pace.
constexpr Duration kPacingStep = 3ms;
constexpr Duration kLongestGathering = 100ms;
/// In feeds: a line with this much has room for symbols that may not have been lost after all.
constexpr double kRoomToResend = 3;
/// For each symbol of a large group.
constexpr double kRowsForABurst = 0.6;
/// For jitter beyond the round trip that the child measured.
constexpr Duration kLateness = 20ms;
constexpr Duration kLongestPause = 200ms;

Duration usual_silence(const Terms& terms) {
  return terms.gathering + std::min<Duration>(terms.pause, kLongestPause);
}

}  // namespace

Child::Child(Path path, Role role, const Order& first)
    : path_(path), role_(role), last_number_(unwrap(first.settled, kFirstCount)) {}

std::optional<PathDelivery> Child::handle_order(LocalTime now, FeedTime arrived,
                                                const std::optional<Address>& address, Feed& feed,
                                                const Order& order) {
  const bool is_newer = static_cast<std::int16_t>(order.count - order_count_) > 0;
  if (!is_newer && now < ordered_at_ + 500ms) return std::nullopt;
  // What went to an earlier address is lost. So, perhaps, is what went out while the child was
  // unheard, and where the line has room nobody waits a round to find that out.
  const bool has_moved = std::exchange(address_, address) != address;
  if (has_moved ||
      (is_unheard(now) && terms().kbps * 1e3 > kRoomToResend * wire_bps(feed.beacon()))) {
    const Duration lead = has_moved ? kMaxLatency : terms().last_lead + service_.round();
    for (const Stream& stream : feed.streams()) {
      const auto sender = std::ranges::find(senders_, stream.epoch(), &StreamSender::epoch);
      if (sender != senders_.end()) sender->forget_what_was_sent(stream, arrived + lead);
    }
  }
  const bool was_subscribed = is_subscribed();
  if (!was_subscribed) senior_since_ = now;
  order_count_ = order.count;
  ordered_at_ = now;
  // A rest that a trickle earned can last many seconds, and must not outlast the trickle.
  if (order.terms.kbps / 2 > terms().kbps)
    rests_until_ = std::min(rests_until_, now + order.terms.gathering);
  service_.terms = order.terms;

  const Settled settled{
      unwrap(order.settled, last_number_),
      order.quiet ? arrived - order.terms.round_trip - kLateness : FeedTime{-kForever},
      order.terms.loss_percent / 100.0, arrived + order.terms.useless_lead};
  last_number_ = std::max(last_number_, settled.up_to);
  if (std::exchange(settled_, settled.up_to) != settled.up_to || settled_ == last_number_ ||
      !was_subscribed)
    reached_at_ = now;
  for (const LossReport& report : order.reports) {
    if (const Stream* stream = feed.find(report.stream)) {
      sender_for(*stream).handle_report(*stream, report, settled);
      newest_reported_ = std::max(newest_reported_, stream->epoch());
    }
  }
  // A new epoch starts flowing unasked, which saves a round trip in a takeover.
  sender_for(feed.streams().back());
  next_wake_ = std::min(next_wake_, std::max(now, rests_until_));
  return receipts_.read(now, arrived, path_.peer, order);
}

bool Child::is_unheard(LocalTime now) const {
  return is_subscribed() && now > ordered_at_ + kFewOrders + usual_silence(terms());
}

bool Child::is_out_of_reach(LocalTime now) const {
  const Duration patience = kOutOfReach + usual_silence(terms());
  return now > std::min(ordered_at_, reached_at_ + terms().round_trip) + patience;
}

double Child::loss(LocalTime now) const {
  return now < receipts_.reported_until() + kLossIsStale ? terms().loss_percent / 100.0 : 0;
}

bool Child::is_waiting(LocalTime now) const {
  return !is(Place::kMember) && now > caught_up_at_ + kWaitsAfter;
}

void Child::lapse(LocalTime now) {
  // What was sent is remembered for as long either way, since it may still be on its way.
  if (now < ordered_at_ + kSubscriptionLasts) return;
  senders_.clear();
  backlogged_ = false;
  next_wake_ = kNever;
}

StreamSender& Child::sender_for(const Stream& stream) {
  const auto sender = std::ranges::lower_bound(senders_, stream.epoch(), {}, &StreamSender::epoch);
  if (sender != senders_.end() && sender->epoch() == stream.epoch()) return *sender;
  return *senders_.emplace(sender, stream);
}

Seq Child::waiting_behind(const Stream& stream, const Stream& newest) const {
  const bool is_ahead =
      is_subscribed() && &stream != &newest && senders_.back().epoch() == newest.epoch();
  return is_ahead ? senders_.back().unsent(newest) : 0;
}

double Child::steady_bytes(LocalTime now, double steady_bps) {
  steady_.refill(now, steady_bps * (is_subscribed() ? terms().stripe.share() : 1),
                 kLongestGathering);
  return steady_.bytes();
}

// The last round's parity starts sooner when there is more of it than kGuardTime allows for.
Duration Child::time_for_parity(const SendTurn& turn, Duration latency, double pace_bps) const {
  const double full_bps = full_pace_bps(turn.peak.bps);
  const Duration for_keyframe =
      to_millis16(from_seconds(8 * turn.peak.extra_bytes / full_bps) - kGuardTime);
  const Duration slack = latency - turn.age - terms().last_lead;
  if (!is_subscribed() || slack <= 0ms || slack >= 2 * service_.round()) return for_keyframe;
  // With no time for repairs, a whole round's symbols are guarded at once, and a narrow line takes
  // longer over that.
  const double bits =
      kRowsForABurst * turn.peak.bps * to_seconds(std::min(slack, service_.round()));
  return for_keyframe + std::min(from_seconds((bits / pace_bps) - (bits / full_bps)), slack / 3);
}

double Child::send(const SendTurn& turn, const Feed& feed, double allowance) {
  if (!has_order() || turn.now < rests_until_) return 0;
  if (is_subscribed()) sender_for(feed.streams().back());
  Service service = service_;
  // Parity for what was sent goes on, but nothing new is started from a stale list.
  if (turn.now > ordered_at_ + kFillLasts) service.terms.fill_lead = {};
  if (is(Place::kMember) && !is_subscribed()) service.terms.stripe = kWholeFeed;
  service.is_unheard = is_unheard(turn.now);

  const double pace_bps = std::clamp(terms().kbps * 1e3, 1e3, full_pace_bps(turn.peak.bps));
  service.terms.last_lead += to_millis16(time_for_parity(turn, feed.beacon().latency, pace_bps));
  const double stripe_share = is_subscribed() ? terms().stripe.share() : 1;
  const double bps = std::min(pace_bps, share_bps_);
  service.byte_time = 8s / bps;
  service.headroom = bps / (stripe_share * wire_bps(feed.beacon()));
  const Duration gathering = std::min<Duration>(terms().gathering, kLongestGathering);
  // A child that asks for less than the feed may have gauged its line wrongly, and can only find
  // that out from packets that leave in pairs.
  const bool is_starved =
      is_subscribed() && pace_bps < kLeastToCarry * stripe_share * wire_bps(feed.beacon());
  const Duration pair_time =
      is_starved ? from_seconds(8 * 2 * kDefaultPacketBytes / pace_bps) : 0ms;
  pace_.refill(
      turn.now, pace_bps,
      std::max({std::min(kBurst + turn.stalled, kLongestGathering), gathering / 3, pair_time}));
  // What would only wait in this host's queue is better kept here, where the most urgent goes
  // first.
  if (turn.links.is_full(path_)) pace_.spend(std::max(pace_.bytes(), 0.0));

  Outlet outlet(turn, path_, last_number_, std::min(allowance, pace_.bytes()));
  Duration rest = kForever;
  pressed_ = false;
  last_chance_ = kNever;
  const auto ended = std::ranges::remove_if(senders_, [&](StreamSender& sender) {
    const auto stream = std::ranges::find(feed.streams(), sender.epoch(), &Stream::epoch);
    if (stream == feed.streams().end()) return true;
    service.waiting_behind = waiting_behind(*stream, feed.streams().back());
    sender.send(*stream, service, outlet);
    if (!outlet.has_room()) {
      pressed_ |= sender.is_pressed(*stream, service, turn.feed_now);
      if (const std::optional<FeedTime> last = sender.last_chance(*stream, service))
        last_chance_ = std::min(last_chance_, turn.now + (*last - turn.feed_now));
    }
    rest = std::min(rest, sender.next_due() - turn.feed_now);
    return false;
  });
  senders_.erase(ended.begin(), ended.end());
  pace_.spend(outlet.spent());
  steady_.spend(std::min(outlet.spent(), std::max(steady_.bytes(), 0.0) + kMaxPacketBytes));

  backlogged_ = !outlet.has_room();
  if (backlogged_) {
    if (outlet.spent() > 0 && pace_.bytes() <= 0) rests_until_ = turn.now + pair_time;
    next_wake_ = std::max(pace_.ready_at(), turn.now + std::max(kPacingStep, gathering / 4));
  } else {
    caught_up_at_ = turn.now;
    next_wake_ = turn.now + std::max<Duration>(rest, 1ms);
    if (outlet.spent() > 0) rests_until_ = turn.now + std::min(gathering, rest);
  }
  return outlet.spent();
}

}  // namespace lockstep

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
/// An ordinary frame leaves in one piece.
constexpr Duration kBurst = 8ms;
/// Sends are gathered for this long while a link is at its pace.
constexpr Duration kPacingStep = 3ms;
constexpr Duration kLongestGathering = 100ms;
/// For jitter beyond the round trip that the child measured.
constexpr Duration kLateness = 20ms;

}  // namespace

Child::Child(Path path, Role role, const Order& first)
    : path_(path), role_(role), last_number_(unwrap(first.settled, kFirstCount)) {}

void Child::handle_order(LocalTime now, FeedTime arrived, Feed& feed, const Order& order) {
  const bool is_newer = static_cast<std::int16_t>(order.count - order_count_) > 0;
  if (!is_newer && now < ordered_at_ + 500ms) return;
  if (!is_subscribed()) subscribed_at_ = now;
  order_count_ = order.count;
  ordered_at_ = now;
  service_.terms = order.terms;

  const Settled settled{
      unwrap(order.settled, last_number_),
      order.quiet ? arrived - order.terms.round_trip - kLateness : FeedTime{-kForever}};
  last_number_ = std::max(last_number_, settled.up_to);
  if (std::exchange(settled_, settled.up_to) != settled.up_to || settled_ == last_number_ ||
      subscribed_at_ == now)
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
}

void Child::note_address(const std::optional<Address>& address) {
  if (std::exchange(address_, address) == address) return;
  for (StreamSender& sender : senders_) sender.forget_what_was_sent();
}

bool Child::is_out_of_reach(LocalTime now) const {
  const Duration patience = kOutOfReach + terms().gathering;
  return now > std::min(ordered_at_, reached_at_ + terms().round_trip) + patience;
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

double Child::urgent_bytes(LocalTime now, double steady_bps) {
  steady_.refill(now, steady_bps * (is_subscribed() ? terms().stripe.share() : 1),
                 kLongestGathering);
  return pressed_ ? HUGE_VAL : steady_.bytes();
}

double Child::send(const SendTurn& turn, const Feed& feed, double allowance) {
  if (!has_order()) return 0;
  if (turn.now < rests_until_) {
    next_wake_ = rests_until_;
    return 0;
  }
  if (is_subscribed()) sender_for(feed.streams().back());
  Service service = service_;
  // Parity for what was sent goes on, but nothing new is started from a stale list.
  if (turn.now > ordered_at_ + kFillLasts) service.terms.fill_lead = {};

  service.is_unheard = is_subscribed() && turn.now > ordered_at_ + kFewOrders + terms().gathering;

  const double pace_bps = std::clamp(terms().kbps * 1e3, 1e3, full_pace_bps(feed.beacon()));
  const double stripe_share = is_subscribed() ? terms().stripe.share() : 1;
  service.headroom = std::min(pace_bps, share_bps_) / (stripe_share * wire_bps(feed.beacon()));
  const Duration gathering = std::min<Duration>(terms().gathering, kLongestGathering);
  pace_.refill(turn.now, pace_bps, std::max(kBurst, gathering / 3));

  Outlet outlet(turn, path_, last_number_, std::min(allowance, pace_.bytes()));
  Duration rest = kForever;
  pressed_ = false;
  std::erase_if(senders_, [&](StreamSender& sender) {
    const auto stream = std::ranges::find(feed.streams(), sender.epoch(), &Stream::epoch);
    if (stream == feed.streams().end()) return true;
    sender.send(*stream, service, outlet);
    pressed_ |= !outlet.has_room() && sender.is_pressed(*stream, service, turn.feed_now);
    rest = std::min(rest, sender.next_due() - turn.feed_now);
    return false;
  });
  pace_.spend(outlet.spent());
  steady_.spend(std::min(outlet.spent(), std::max(steady_.bytes(), 0.0) + kMaxPacketBytes));

  backlogged_ = !outlet.has_room();
  if (backlogged_) {
    next_wake_ = std::max(pace_.ready_at(), turn.now + std::max(kPacingStep, gathering / 4));
  } else {
    next_wake_ = turn.now + std::max<Duration>(rest, 1ms);
    if (outlet.spent() > 0) rests_until_ = turn.now + std::min(gathering, rest);
  }
  return outlet.spent();
}

}  // namespace lockstep

#include "core/feed/child_link.h"

namespace lockstep {
namespace {

/// Times the feed's rate: enough for a keyframe, a guard or catching up to take little time.
constexpr double kPace = 6;
constexpr double kLeastPaceBps = 10e6;
constexpr double kShareOfDownlink = 0.99;
/// An ordinary frame leaves in one piece.
constexpr Duration kBurst = 8ms;
/// Sends are gathered for this long while a link is at its pace.
constexpr Duration kPacingStep = 3ms;
/// A keyframe sets a link back for less than this.
constexpr Duration kThinAfter = 700ms;
/// On a link with nothing to spare. It leaves 1.2 s for a restarted edge to reach its parent, of
/// the 2 s in which it must play.
constexpr Duration kLongestHeadStart = 800ms;
constexpr Duration kFirstCatchUp = 400ms;
constexpr Duration kPressedAfter = 120ms;
constexpr Duration kPulseGap = 10ms;

}  // namespace

ChildLink::ChildLink(NodeId child, const Feedback& first)
    : child_(child),
      last_number_(unwrap(first.settled, kFirstCount)),
      number_at_last_turn_(last_number_) {}

bool ChildLink::accept_in_order(LocalTime now, const Feedback& feedback) {
  const bool is_newer = static_cast<std::int16_t>(feedback.count - feedback_count_) > 0;
  if (!is_newer && now < feedback_at_ + 500ms) return false;
  feedback_count_ = feedback.count;
  feedback_at_ = now;
  return true;
}

void ChildLink::serve(LocalTime now, Feed& feed, const Feedback& feedback, bool subscribed) {
  const bool is_new = subscribed && !service_.subscribed;
  if (is_new || senders_.empty()) {
    caught_up_at_ = gained_at_ = now;
    least_backlog_ = SIZE_MAX;
  }
  bool has_nothing = !feedback.reports.empty();
  service_.terms = feedback.terms;
  service_.subscribed = subscribed;
  const LinkNumber settled = unwrap(feedback.settled, last_number_);
  last_number_ = std::max(last_number_, settled);
  for (const LossReport& report : feedback.reports) {
    if (const Stream* stream = feed.find(report.stream)) {
      sender_for(*stream).handle_report(*stream, report, settled);
      newest_reported_ = std::max(newest_reported_, stream->epoch());
      has_nothing = has_nothing && sender_for(*stream).child_has_nothing(*stream);
    }
  }
  if (is_new) is_cold_ = has_nothing;
}

void ChildLink::stop() {
  service_ = {};
  newest_capture_ = {};
  senders_.clear();
  backlogged_ = false;
  next_wake_ = kNever;
}

StreamSender& ChildLink::sender_for(const Stream& stream) {
  const auto sender = std::ranges::lower_bound(senders_, stream.epoch(), {}, &StreamSender::epoch);
  if (sender != senders_.end() && sender->epoch() == stream.epoch()) return *sender;
  return *senders_.emplace(sender, stream);
}

double ChildLink::pace_for(const Feed& feed) const {
  const double pace = std::max(kLeastPaceBps, kPace * feed.beacon()->bits_per_second);
  const double downlink = service_.terms.downlink_kbps * 1e3;
  return downlink == 0 ? pace : std::min(pace, kShareOfDownlink * downlink);
}

void ChildLink::choose_start(const SendTurn& turn, const Feed& feed) {
  const FeedTime now = turn.feed_now;
  const Duration latency = feed.beacon()->latency;
  const FeedTime newest = feed.frontier().capture;
  const FeedTime before = std::exchange(newest_capture_, std::max(newest_capture_, newest));
  const bool had_run_dry = newest > before && before != FeedTime{} && now > before + latency;
  if (!is_cold_ && !had_run_dry) return;

  // The older its first frame, the longer its link is full, with no room for a burst or a keyframe.
  // After a gap, all the other children are catching up too.
  const double pace = std::min(pace_for(feed), had_run_dry ? turn.even_share_bps : 1e12);
  const double gain = (pace / (1.3 * std::max<double>(feed.beacon()->bits_per_second, 1e5))) - 1;
  Duration head_start = std::min(kLongestHeadStart, latency * 2 / 3) -
                        from_seconds(std::clamp(gain, 0.0, 2.0) * to_seconds(kFirstCatchUp));
  if (std::exchange(is_cold_, false)) {
    // Frames at their last chance cost several times their size.
    const PathTerms& terms = service_.terms;
    const Duration round = std::min<Duration>(terms.round_trip + kReportDelay + 100ms, 200ms);
    head_start = std::max(head_start, std::min(terms.need + round, latency));
  }
  service_.starts_at = now + head_start;
}

double ChildLink::send(const SendTurn& turn, const Feed& feed, double allowance) {
  // A new epoch starts flowing unasked, which saves a round trip in a takeover.
  if (service_.subscribed && !knows(feed.record()->epoch())) sender_for(feed.streams().back());
  if (senders_.empty()) return 0;

  choose_start(turn, feed);
  pace_.refill(turn.now, pace_for(feed), kBurst);
  Outlet outlet(turn, child_, last_number_, std::min(allowance, pace_.bytes()));
  backlogged_ = false;
  std::erase_if(senders_, [&](StreamSender& sender) {
    const auto stream = std::ranges::find(feed.streams(), sender.epoch(), &Stream::epoch);
    if (stream == feed.streams().end()) return true;
    backlogged_ = sender.send(*stream, service_, outlet);
    return false;
  });
  pace_.spend(outlet.spent());
  return outlet.spent();
}

void ChildLink::finish_turn(const SendTurn& turn, bool flowing) {
  if (!backlogged_) caught_up_at_ = turn.now;
  size_t backlog = 0;
  for (const StreamSender& sender : senders_) backlog += sender.backlog();
  const bool will_be_long =
      backlogged_ && service_.subscribed &&
      pace_.time_for(static_cast<double>(backlog * kDefaultPacketBytes)) > kPressedAfter;
  service_.pressed = will_be_long || turn.now > caught_up_at_ + kPressedAfter;
  // A link that is gaining will catch up, however long that takes. A thin one gains by skipping.
  if (!backlogged_ || (backlog < least_backlog_ && !service_.thin)) {
    least_backlog_ = backlogged_ ? backlog : SIZE_MAX;
    gained_at_ = turn.now;
  }
  service_.thin = turn.now > gained_at_ + kThinAfter;

  next_wake_ = kNever;
  if (backlogged_) {
    next_wake_ = std::max(pace_.ready_at(), turn.now + kPacingStep);
  } else {
    for (const StreamSender& sender : senders_) {
      const Duration wait = std::min<Duration>(sender.next_guard() - turn.feed_now, 1s);
      next_wake_ = std::min(next_wake_, turn.now + wait);
    }
  }

  if (!service_.subscribed || !flowing) return;
  if (last_number_ == number_at_last_turn_ && turn.now >= pulse_at_) {
    Outlet(turn, child_, last_number_, 0).send_pulse();
  }
  // A few packets together are hardly ever all lost, so they earn a longer rest.
  if (const LinkNumber sent = last_number_ - number_at_last_turn_; sent > 0) {
    pulse_at_ = std::max(pulse_at_, turn.now + (sent > 2 ? 2 : 1) * kPulseGap);
  }
  number_at_last_turn_ = last_number_;
  next_wake_ = std::min(next_wake_, pulse_at_);
}

}  // namespace lockstep

#include "core/tree/asking.h"

namespace lockstep {
namespace {

/// For jitter beyond what was measured, and a late wake-up at either end.
constexpr Duration kTransitMargin = 12ms;
/// A reserve must leave this hop one round of repair, and time to gather a group for the last.
constexpr Duration kRoundSlack = 110ms;
constexpr Duration kLeastSlack = 45ms;
constexpr Duration kHedgeMargin = 65ms;
/// Once a hole is urgent, those behind it are asked for too: small groups take far more parity.
constexpr Duration kHedgeAhead = 200ms;
constexpr size_t kMaxReportBytes = 1100;

void send_reports(LocalTime now, TreeContext& context, Candidate& server, Feedback feedback,
                  std::vector<LossReport> reports) {
  feedback.settled = static_cast<std::uint32_t>(server.arrivals.settled(now));
  const auto flush = [&] {
    feedback.count = ++server.feedback_count;
    context.send(now, server.id, FeedMessage::kFeedback, feedback);
    feedback.reports.clear();
  };
  size_t bytes = 0;
  for (LossReport& report : reports) {
    bytes += report.runs.size();
    if (bytes > kMaxReportBytes) {
      flush();
      bytes = report.runs.size();
    }
    feedback.reports.push_back(std::move(report));
  }
  flush();
  server.feedback_at = now;
}

Duration feedback_interval(LocalTime now, const TreeContext& context, const Candidate& server,
                           const PathTerms& terms) {
  const Duration slack = context.feed.beacon()->latency - server.offer.age - Duration(terms.wish);
  const bool is_tight = slack < 3 * (terms.round_trip + kReportDelay);
  const bool is_flowing = now < server.delivered_at + 1s;
  if (server.offer.standing != Standing::kServed || (is_tight && is_flowing)) return 8ms;
  return now < server.arrivals.last_loss_at() + 35ms ? 18ms : 38ms;
}

/// Apart from a first run that nothing playable comes before: the parent chooses where to start.
std::vector<Seq> holes_due_by(const Stream& stream, FeedTime now, FeedTime limit) {
  std::vector<Seq> holes = stream.missing(stream.first_hole_due_after(limit));
  if (holes.empty()) return holes;
  const Stream::Slot* before = stream.find(holes.front() - 1);
  if (before != nullptr && before->deadline() > now) return holes;
  Seq first_held = holes.front();
  while (first_held <= holes.back() && stream.find(first_held) == nullptr) ++first_held;
  holes.erase(holes.begin(), std::ranges::lower_bound(holes, first_held));
  return holes;
}

}  // namespace

PathTerms terms_for(const TreeContext& context, const Candidate& server, const Demand& demand) {
  const Duration transit = server.path.slow_transit() + kTransitMargin;
  const Duration available = Duration(context.feed.beacon()->latency) - server.offer.age;
  // Asking for more than there is would only buy many small, costly groups.
  const Duration need = std::max(transit, std::min(demand.need + transit, available - kLeastSlack));
  const Duration affordable = available - server.path.round_trip() - kRoundSlack;

  std::optional<double> downlink = server.bottleneck.limit();
  if (server.downlink_bps) downlink = std::min(downlink.value_or(1e12), *server.downlink_bps);
  return {
      .round_trip = to_millis16(server.path.round_trip()),
      .cutoff = to_millis16(server.path.fast_transit() - 5ms),
      .need = to_millis16(need),
      .wish = to_millis16(std::max(need, std::min(demand.wish + transit, affordable))),
      .loss_percent = static_cast<std::uint8_t>(std::lround(100 * server.arrivals.recent_loss())),
      .downlink_kbps = static_cast<std::uint32_t>(std::min(downlink.value_or(0) / 1e3, 4e9))};
}

void send_feedback(LocalTime now, TreeContext& context, Candidate& server, const Demand& demand,
                   Request request) {
  const PathTerms terms = terms_for(context, server, demand);
  if (now < server.feedback_at + feedback_interval(now, context, server, terms)) return;
  std::vector<LossReport> reports;
  for (const Stream& stream : context.feed.streams()) {
    // An empty stream ends where this node's beacon begins, which the server might take for having
    // all before that.
    const Seq end =
        stream.end_seq() - (stream.end_seq() == stream.begin_seq() ? Stream::kMaxWindow : 0);
    std::ranges::move(report_losses(stream.tag(), stream.missing(end), end),
                      std::back_inserter(reports));
  }
  send_reports(now, context, server, {.request = request, .terms = terms}, std::move(reports));
}

bool send_hedge(LocalTime now, TreeContext& context, Candidate& standby, const Demand& demand) {
  const FeedTime feed_now = context.clock.to_feed(now);
  const FeedTime limit = feed_now + demand.need + standby.path.round_trip() + kHedgeMargin;
  std::vector<LossReport> reports;
  for (const Stream& stream : context.feed.streams()) {
    if (!holes_due_by(stream, feed_now, limit).empty()) {
      const std::vector<Seq> urgent = holes_due_by(stream, feed_now, limit + kHedgeAhead);
      std::ranges::move(report_losses(stream.tag(), urgent, urgent.back() + 1),
                        std::back_inserter(reports));
    }
  }
  if (reports.empty()) return false;
  const PathTerms terms = terms_for(context, standby, {demand.need, demand.need});
  send_reports(now, context, standby, {.request = Request::kHedge, .terms = terms},
               std::move(reports));
  return true;
}

void send_release(LocalTime now, TreeContext& context, Candidate& server) {
  send_reports(now, context, server, {.request = Request::kRelease}, {});
  server.released_at = now;
}

}  // namespace lockstep

#include "core/tree/rescue.h"

namespace lockstep {
namespace {

/// Pulses come every 10 to 20 ms. A false alarm costs a few packets, and only if a hole is urgent.
constexpr Duration kSuspectAfter = 50ms;
/// For the loss of a challenge or of its answer, and for the first repairs to leave.
constexpr Duration kProofMargin = 100ms;
constexpr Duration kGathering = 60ms;
/// A keyframe's holes take several gatherings to ask for.
constexpr Duration kLookAhead = 240ms;
constexpr std::ptrdiff_t kMostFresh = 64;
/// Both the request and its answer must arrive.
constexpr double kRoundTripLoss = 0.3;
constexpr double kRisk = 0.002;
/// Leaves a parent's allowance for this node's messages room for feedback and probes.
constexpr double kFastestBps = 6e6;

}  // namespace

void Rescue::ask(LocalTime now, const Candidate& parent, const Demand& demand) {
  const Duration round_trip = parent.path.round_trip();
  const Duration silence = now - parent.heard_at;
  // Later than this, the proof is ahead of any request.
  if (!parent.was_flowing() || silence < kSuspectAfter || silence > round_trip + kProofMargin) {
    requests_left_ = gathered_to_ = 0;
    return;
  }
  const Stream& stream = context_.feed.streams().back();
  if (requests_left_ == 0 && now >= next_group_at_) {
    // Not all at once, since the parent may itself be waiting for these symbols.
    const LocalTime answered_by = now + round_trip + kLookAhead;
    const LocalTime proved_by = parent.heard_at + 2 * round_trip + kProofMargin;
    gather(stream, context_.clock.to_feed(now + round_trip),
           context_.clock.to_feed(std::min(answered_by, proved_by)) + demand.need);
    if (requests_left_ > 0) next_group_at_ = now + kGathering;
  }

  pace_.refill(now, std::min(kFastestBps, context_.uplink_bps.value_or(1e12) / 2), 30ms);
  for (; requests_left_ > 0 && pace_.bytes() > 0; --requests_left_) {
    Bytes message =
        encode(TreeMessage::kRescue,
               RescueRequest{++row_, static_cast<std::uint32_t>(parent.arrivals.settled(now)),
                             report_losses(stream.tag(), group_, group_.back() + 1).front()});
    message.resize(std::max(message.size(), kParityHeadBytes + stream.symbol_bytes()));
    context_.links.send(now, parent.id, message);
    pace_.spend(static_cast<double>(wire_bytes(message.size())));
  }
}

void Rescue::gather(const Stream& stream, FeedTime too_late, FeedTime due_by) {
  const Beacon& beacon = *context_.feed.beacon();
  // Of the symbols that it has not heard of, the node knows only the rate.
  const Duration unseen =
      std::clamp<Duration>(due_by - beacon.latency - stream.newest_capture(), 0ms, beacon.latency);
  const auto unseen_symbols = static_cast<Seq>(to_seconds(unseen) * beacon.bits_per_second / 8 /
                                               static_cast<double>(stream.symbol_bytes()));
  const Seq end = stream.first_hole_due_after(due_by) + unseen_symbols;
  std::vector<Seq> urgent = stream.missing(end);
  for (Seq seq = stream.end_seq(); seq < end; ++seq) urgent.push_back(seq);

  const auto fresh = std::ranges::lower_bound(urgent, gathered_to_);
  if (fresh == urgent.end()) return;
  const auto last = std::min(fresh + std::min(kMostFresh, urgent.end() - fresh),
                             std::ranges::lower_bound(urgent, *fresh + kMaxGroupSpan));
  gathered_to_ = last[-1] + 1;
  const auto count = static_cast<size_t>(last - fresh);
  requests_left_ = count + parity_rows_needed(count, kRoundTripLoss, kRisk);

  // Earlier holes stay in for as long as rows to spare could still mend them.
  const Seq oldest = std::max(stream.first_hole_due_after(too_late), gathered_to_ - kMaxGroupSpan);
  const auto first = std::min(fresh, std::ranges::lower_bound(urgent, oldest));
  group_.assign(last - std::min<std::ptrdiff_t>(last - first, kMaxGroupMembers), last);
}

}  // namespace lockstep

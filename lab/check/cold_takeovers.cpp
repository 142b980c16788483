#include "lab/check/cold_takeovers.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

// The manual's figures.
constexpr Duration kWayToEdges = 400ms;
constexpr Duration kLeastSlack = 200ms;
/// From the last source's last picture until a cold one may sign.
constexpr Duration kLongestWait = 1500ms;
constexpr Duration kLoggedWithin = 600ms;
/// A source has matched the feed again by then.
constexpr Duration kMatchedWithin = 1s;
/// No loan covers a longer dropout of a standby's input.
constexpr Duration kLongestMended = 500ms;
/// The sources have settled who leads by then.
constexpr Duration kAftermath = 5s;

class ColdTakeovers {
 public:
  ColdTakeovers(const Record& record, const NodeRecord& edge)
      : record_(record), scenario_(record.world->scenario()), edge_(edge) {}

  [[nodiscard]] std::set<size_t> find() const {
    std::set<size_t> lost;
    std::optional<size_t> last;
    for (size_t slot = 0; scenario_.source.standby && slot <= record_.slots.size(); ++slot) {
      if (!edge_.has(slot) && slot < record_.slots.size()) continue;
      const std::optional<size_t> before = std::exchange(last, slot);
      if (before && *before + 1 < slot) add_cut(*before, slot, lost);
    }
    return lost;
  }

 private:
  [[nodiscard]] TrueTime sent(size_t slot) const { return record_.slots[slot].any().time; }

  void add_cut(size_t before, size_t after, std::set<size_t>& lost) const {
    const std::optional<NodeIndex> leader = signer_at(record_.output_time(edge_, before));
    if (!leader) return;
    const NodeIndex successor = 1 - *leader;
    // A cut that the run's end cuts short has had no time to be logged.
    const bool has_taken_over =
        after == record_.slots.size()
            ? record_.leads(successor, record_.world->run_end())
            : signer_at(record_.output_time(edge_, after)) == successor && is_logged(before, after);
    if (!has_taken_over || !follows_fault(sent(before)) || is_level(successor, sent(before)))
      return;

    const Duration ahead = std::ranges::max(lags(*leader, sent(before))) -
                           std::ranges::min(lags(successor, sent(before)));
    const TrueTime due = sent(before) + kLongestWait + std::max<Duration>(ahead, 0s);
    const size_t encoder = record_.world->encoders() > 1 ? successor : 0;
    for (size_t slot = before + 1; slot < after; ++slot) {
      if (sent(slot) >= due && record_.slots[slot].by_encoder.at(encoder).keyframe) break;
      lost.insert(slot);
    }
    // Nobody signs again what was still under repair when the leader failed.
    for (size_t slot = before; slot-- > 0 && sent(slot) > sent(before) - record_.latency();) {
      if (!edge_.has(slot)) lost.insert(slot);
    }
  }

  /// A cold standby that unseats the leader for no reason costs frames that were owed.
  [[nodiscard]] bool follows_fault(TrueTime when) const {
    const Duration on_the_way = scenario_.source.input.most_lag() + record_.latency();
    return std::ranges::any_of(record_.faults, [&](const Fault& fault) {
      return fault.begin < when + on_the_way && fault.end > when - on_the_way - kAftermath;
    });
  }

  /// By the edge's log and the sources'.
  [[nodiscard]] std::optional<NodeIndex> signer_at(TrueTime when) const {
    const auto next =
        std::ranges::upper_bound(edge_.playings, when + kWindow, {}, &NumberedLine::when);
    for (NodeIndex source = 0; source < 2 && next != edge_.playings.begin(); ++source) {
      if (std::ranges::count(record_.nodes[source].epochs, next[-1].epoch) > 0) return source;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_logged(size_t before, size_t after) const {
    const TrueTime from = record_.output_time(edge_, before);
    const TrueTime to = record_.output_time(edge_, after) + kLoggedWithin;
    return std::ranges::any_of(
        edge_.gaps, [=](const NumberedLine& gap) { return gap.when > from && gap.when <= to; });
  }

  /// The legs that the source may have had on air: its first, and the others once that has failed.
  [[nodiscard]] std::vector<LegSpec> legs(NodeIndex source, TrueTime when) const {
    std::vector<LegSpec> found;
    const std::vector<LegSpec>& all = scenario_.source.input.legs;
    for (size_t index = 0; index < all.size(); ++index) {
      if (all[index].source != source || all[index].slate) continue;
      found.push_back(all[index]);
      bool has_failed =
          record_.suffered(source, {FaultKind::kKill, FaultKind::kCutInput}, kNodesStart, when);
      for (const Fault& fault : record_.faults) {
        if (!is_of_leg(fault.kind) || fault.leg != index ||
            fault.begin > when + scenario_.source.input.lag_of(all[index]))
          continue;
        has_failed = true;
        if (fault.changes_muxer) found.emplace_back(all[index]).second_muxer ^= true;
      }
      if (!has_failed) break;
    }
    if (found.empty()) found.push_back({.source = source});
    return found;
  }

  [[nodiscard]] std::vector<Duration> lags(NodeIndex source, TrueTime when) const {
    std::vector<Duration> all;
    for (const LegSpec& leg : legs(source, when)) all.push_back(scenario_.source.input.lag_of(leg));
    return all;
  }

  /// When the encoder sent the leader's last picture.
  [[nodiscard]] bool is_level(NodeIndex successor, TrueTime when) const {
    const FeedSpec& feed = record_.world->feed_spec(record_.world->feed());
    if (record_.world->encoders() > 1 || feed.sound_alone || feed.scrambled ||
        feed.stamps_every > 1 || feed.fields)
      return false;
    const InputSpec& input = scenario_.source.input;
    const Duration slack = std::max(record_.latency() - kWayToEdges, kLeastSlack);
    for (const LegSpec& own : legs(successor, when)) {
      for (const LegSpec& other : legs(1 - successor, when)) {
        const Duration apart = std::chrono::abs(input.lag_of(own) - input.lag_of(other));
        if (own.second_muxer != other.second_muxer || apart + input.longest_delay() > slack)
          return false;
      }
    }
    return std::ranges::none_of(record_.faults, [&](const Fault& fault) {
      const bool loses_input = fault.kind == FaultKind::kCutInput && fault.target == successor &&
                               fault.end > fault.begin + kLongestMended;
      const bool has_restarted = fault.kind == FaultKind::kKill && fault.nodes[successor];
      return (loses_input || has_restarted || fault.kind == FaultKind::kHoldLeg) &&
             fault.begin < when + input.most_lag() && fault.end + kMatchedWithin > when;
    });
  }

  const Record& record_;
  const Scenario& scenario_;
  const NodeRecord& edge_;
};

}  // namespace

std::set<size_t> slots_lost_in_cold_takeovers(const Record& record, const NodeRecord& edge) {
  return ColdTakeovers(record, edge).find();
}

}  // namespace lockstep::lab

// The part of Legs that passes the stream on air to the next program, in an upgrade.
//
// That program is given each socket's last datagrams, and lives through them again at their own
// times. It begins on a leg that was on air, with that leg's shift. The merge, and the memory
// of what has aired, then follow as they did the first time.

#include <ranges>

#include "core/input/legs.h"

namespace lockstep::io {
namespace {

/// Gives the past to a sink for which it is `now` already.
class CatchingUp final : public InputSink {
 public:
  CatchingUp(LocalTime now, InputSink& sink) : now_(now), sink_(sink) {}

  void handle_bytes(LocalTime /*then*/, LocalTime arrived, ByteView bytes,
                    Duration doubt) override {
    sink_.handle_bytes(now_, arrived, bytes, doubt);
  }
  void handle_loss(LocalTime /*then*/, size_t most_bytes) override {
    sink_.handle_loss(now_, most_bytes);
  }
  void handle_restart(LocalTime /*then*/, InputSender sender) override {
    sink_.handle_restart(now_, sender);
  }
  void expect_hidden_loss() override { sink_.expect_hidden_loss(); }
  void handle_legs(std::vector<LegStatus> legs) override { sink_.handle_legs(std::move(legs)); }

 private:
  LocalTime now_;
  InputSink& sink_;
};

}  // namespace

InputHandover Legs::hand_over(LocalTime now) const {
  InputHandover handed;
  for (const Id id : listed_) {
    const Leg& leg = legs_.at(id);
    if (!leg.has_history || !selector_.is_on_air(*leg.copy)) continue;
    handed.legs.push_back({leg.status.name, leg.copy->shift(), now < leg.heard + kStoppedAfter});
    handed.held = std::max(handed.held, leg.copy->shift());
  }
  return handed;
}

void Legs::take_over(LocalTime now, const InputHandover& handed,
                     std::vector<std::pair<Id, Chunk>> history, InputSink& sink) {
  if (history.empty() || listed_.empty()) return;
  // A time that is in doubt may be too late, and must not change the order within a leg.
  std::map<Id, LocalTime> next_came;
  for (auto& [id, chunk] : std::views::reverse(history)) {
    LocalTime& next = next_came.try_emplace(id, kNever).first->second;
    next = chunk.arrived = std::min(chunk.arrived, next);
  }
  std::ranges::stable_sort(history, {}, [](const auto& entry) { return entry.second.arrived; });
  const auto past_of = [&](Id id) {
    const auto was =
        std::ranges::find(handed.legs, legs_.at(id).status.name, &InputHandover::Leg::name);
    return was != handed.legs.end() ? *was : InputHandover::Leg{};
  };
  const auto heard_from = [&](Id id) {
    const auto first = std::ranges::find(history, id, &std::pair<Id, Chunk>::first);
    return first != history.end() ? first->second.arrived : kNever;
  };
  // The first listed of those on air, unless it has only just come back.
  const Id first = std::ranges::max(listed_, {}, [&](Id id) {
    const bool was_on_air = past_of(id).is_on_air;
    const bool is_whole = heard_from(id) < history.front().second.arrived + LegMerge::kSilence;
    return std::tuple(heard_from(id) != kNever, was_on_air, was_on_air && is_whole);
  });
  // Release 0.4.0 shifted legs by seconds. Such a leg now takes its own times.
  const Duration shift = past_of(first).shift;
  const bool is_near = std::chrono::abs(shift) <= LegMerge::kPatience;
  LegSelector::Leg& on_air = *legs_.at(first).copy;
  on_air.inherited_shift = is_near ? shift : 0s;

  CatchingUp past(now, sink);
  for (auto& [id, chunk] : history) {
    if (id != first && on_air.inherited_shift) continue;
    // A pause in the history is the input's own, and no freeze.
    const LocalTime then = awake_at_ = std::min(chunk.arrived, now);
    add(then, id, std::move(chunk));
    selector_.advance(then, past);
  }
  awake_at_ = now;
  on_air.inherited_shift.reset();
  // The last program has logged those.
  selector_.take_cut();
}

}  // namespace lockstep::io

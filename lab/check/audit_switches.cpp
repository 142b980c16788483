// Works out from the encoders' own times where each switch must cut, and holds every channel to
// that. It shares no code with the product's choice.

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

/// A source's date for a frame may be this far from the time of its sending, besides the slack.
constexpr Duration kDating = 2ms;
/// An edge that was without the feed for so long may have missed a switch, and has time to ask.
constexpr Duration kLongAbsence = 2s;
constexpr Duration kTimeToAsk = 2s;

/// A feed's turn on a channel.
struct Stint {
  size_t feed = 0;
  TrueTime at = kNodesStart;
  /// The slot of the keyframe that opens it, or the number of slots if none was sent.
  size_t first = 0;
};

/// Where a keyframe is too near the time to tell, the edges may take it or leave it, but all alike.
size_t first_keyframe(const Record& record, TrueTime at, const auto& was_taken) {
  size_t slot = record.slot_due_from(at - kDating + record.latency());
  for (; slot < record.slots.size(); ++slot) {
    const Slot::Sent& sent = record.slots[slot].any();
    if (sent.keyframe && (sent.time - sent.slack - kDating >= at || was_taken(slot))) break;
  }
  return slot;
}

auto find_frame(const std::vector<ChannelFrame>& channel, size_t feed, size_t slot) {
  return std::ranges::find_if(
      channel, [=](const ChannelFrame& frame) { return frame.feed == feed && frame.slot == slot; });
}

class SwitchAudit {
 public:
  SwitchAudit(const World& world, const std::vector<Record>& records, Report& report)
      : world_(world), records_(records), report_(report) {}

  void run() {
    std::multimap<TrueTime, const Fault*> orders;
    for (const Fault& fault : world_.faults()) {
      if (fault.kind == FaultKind::kSwitch) orders.emplace(fault.begin + fault.add, &fault);
    }
    for (const auto& [at, order] : orders) add_switch(at, *order);
    for (const auto& [edge, stints] : stints_) {
      audit_turns(edge, stints);
      for (size_t turn = 0; turn < stints.size(); ++turn) audit_delivery(edge, stints, turn);
      for (size_t turn = 1; turn < stints.size(); ++turn) audit_cut(edge, stints, turn);
      audit_numbers(edge);
    }
    std::ranges::move(breaches_.list, std::back_inserter(report_.breaches));
  }

 private:
  using Stints = std::vector<Stint>;

  [[nodiscard]] const std::vector<ChannelFrame>& channel(NodeIndex edge) const {
    return records_[0].nodes[edge].channel;
  }
  [[nodiscard]] Slot::Sent sent(size_t feed, size_t slot) const {
    const std::vector<Slot>& slots = records_[feed].slots;
    return slot < slots.size() ? slots[slot].any() : Slot::Sent{.time = world_.run_end() + 1h};
  }
  /// Whether the feed's own output gave all those slots, so that the edge had them in time.
  [[nodiscard]] bool had(NodeIndex edge, size_t feed, size_t from, size_t to) const {
    const Record& record = records_[feed];
    const NodeRecord& node = record.nodes[record.world->own_index(edge).value()];
    while (from <= to && node.has(from)) ++from;
    return from > to;
  }
  /// Otherwise it cannot tell where that turn begins, and may give neither feed meanwhile.
  [[nodiscard]] bool saw_start(NodeIndex edge, const Stint& stint) const {
    const Record& record = records_[stint.feed];
    const size_t from = record.slot_due_from(stint.at - kDating + record.latency());
    return had(edge, stint.feed, std::max<size_t>(from, 1) - 1, stint.first);
  }

  void add(const char* kind, NodeIndex edge, size_t feed, size_t slot, std::string_view what) {
    breaches_.add({kind, world_.nodes()[edge].name, 1, records_[feed].deadline(slot),
                   fmt::format("frame {} of {} {}", slot, world_.feed_name(feed), what)});
  }

  void add_switch(TrueTime at, const Fault& order) {
    const size_t feed = world_.feed_named(order.feed);
    std::vector<NodeIndex> edges;
    for (NodeIndex edge = world_.first_edge(); edge < world_.size(); ++edge) {
      if (order.nodes[edge] && stints_.try_emplace(edge, 1).first->second.back().feed != feed)
        edges.push_back(edge);
    }
    const auto takers = [&](size_t slot) -> std::uint64_t {
      return std::ranges::count_if(edges, [&](NodeIndex edge) {
        return find_frame(channel(edge), feed, slot) != channel(edge).end();
      });
    };
    const size_t first = first_keyframe(records_[feed], at, takers);
    for (const NodeIndex edge : edges) stints_[edge].push_back({feed, at, first});
    if (sent(feed, first).time < at_second(report_.seconds))
      report_.switches.push_back({order.feed, at, edges.size(), takers(first)});
  }

  void audit_turns(NodeIndex edge, const Stints& stints) {
    const ChannelFrame* last = nullptr;
    for (const ChannelFrame& frame : channel(edge)) {
      const Slot::Sent own = sent(frame.feed, frame.slot);
      const auto has_begun = [&](const Stint& stint) {
        return stint.feed == frame.feed
                   ? stint.first <= frame.slot
                   : sent(stint.feed, stint.first).time <= own.time - own.slack;
      };
      const auto turn = std::ranges::find_if(std::views::reverse(stints), has_begun);
      if (turn == stints.rend() || turn->feed != frame.feed) {
        add("out_of_turn", edge, frame.feed, frame.slot, "was on its channel");
      } else if (last != nullptr && last->feed == frame.feed && last->slot >= frame.slot) {
        add("out_of_order", edge, frame.feed, frame.slot, "went back on its channel");
      }
      last = &frame;
    }
  }

  /// From a keyframe on, the channel owes each frame of the turn that the edge had.
  void audit_delivery(NodeIndex edge, const Stints& stints, size_t turn) {
    const size_t feed = stints[turn].feed;
    TrueTime end = at_second(report_.seconds);
    for (const Stint& later : std::span(stints).subspan(turn + 1)) {
      const Slot::Sent opening = sent(later.feed, later.first);
      const TrueTime cut = saw_start(edge, later) ? opening.time - opening.slack : later.at;
      end = std::min(end, cut - kWindow - kDating);
    }
    std::vector<bool> given(records_[feed].slots.size());
    for (const ChannelFrame& frame : channel(edge)) {
      if (frame.feed == feed) given[frame.slot] = true;
    }
    bool is_owed = false;
    size_t before = stints[turn].first;
    while (before > 0 && !had(edge, feed, before, before)) --before;
    TrueTime had_at = sent(feed, before).time;
    TrueTime informed_at = kNodesStart;
    for (size_t slot = stints[turn].first; sent(feed, slot).time < end; ++slot) {
      const Slot::Sent frame = sent(feed, slot);
      const bool has_it = had(edge, feed, slot, slot);
      if (has_it && frame.time > std::exchange(had_at, frame.time) + kLongAbsence)
        informed_at = frame.time + kTimeToAsk;
      is_owed = has_it && (is_owed || (frame.keyframe && frame.time >= informed_at));
      if (is_owed && !given[slot]) add("withheld", edge, feed, slot, "was not on its channel");
    }
  }

  /// Edges that had both feeds around a cut must leave the old one at the same frame.
  void audit_cut(NodeIndex edge, const Stints& stints, size_t turn) {
    const Stint& stint = stints[turn];
    const auto opening = find_frame(channel(edge), stint.feed, stint.first);
    if (opening == channel(edge).end() || opening == channel(edge).begin()) return;
    const ChannelFrame& last = opening[-1];
    if (!saw_start(edge, stint) || !had(edge, last.feed, last.slot, last.slot + 1)) return;
    const auto usual = last_slots_.try_emplace({last.feed, stint.feed, stint.first}, last.slot);
    if (usual.first->second != last.slot)
      add("cut_differs", edge, last.feed, last.slot, "was its last, and not another edge's");
    if (opening->sequence && opening->sequence != last.next_sequence)
      add("rtp_leaps", edge, stint.feed, stint.first, "did not go on with the channel's numbers");
  }

  void audit_numbers(NodeIndex edge) {
    std::map<std::pair<size_t, size_t>, std::optional<std::uint16_t>> at_twin;
    for (const ChannelFrame& frame : channel(world_.nodes()[edge].twin.value_or(edge)))
      at_twin[{frame.feed, frame.slot}] = frame.sequence;
    const ChannelFrame* last = nullptr;
    for (const ChannelFrame& frame : channel(edge)) {
      if (!frame.sequence) return;
      if (at_twin.try_emplace({frame.feed, frame.slot}, frame.sequence).first->second !=
          frame.sequence)
        add("rtp_differs", edge, frame.feed, frame.slot,
            "had another number on its twin's channel");
      if (last != nullptr && last->feed == frame.feed && last->slot + 1 == frame.slot &&
          frame.sequence != last->next_sequence)
        add("rtp_leaps", edge, frame.feed, frame.slot, "did not go on with the channel's numbers");
      last = &frame;
    }
  }

  const World& world_;
  const std::vector<Record>& records_;
  Report& report_;
  Breaches breaches_;
  std::map<NodeIndex, Stints> stints_;
  /// Of the old feed, by that feed and by the new one's first frame.
  std::map<std::tuple<size_t, size_t, size_t>, size_t> last_slots_;
};

}  // namespace

void audit_switches(const World& world, const std::vector<Record>& records, Report& report) {
  SwitchAudit(world, records, report).run();
}

}  // namespace lockstep::lab

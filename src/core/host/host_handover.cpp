// The part of Host that passes a running node to another process, in an upgrade.

#include "core/host/host_state.h"

namespace lockstep {
namespace {

/// It passes from one release to the next, so it can only grow.
struct HandedOver {
  /// What the disk lacks of them, in their stored forms.
  std::optional<Bytes> memory;
  Bytes clocks;
  std::vector<FeedHandover> feeds;
  std::uint32_t feeds_carried = 0;
  Position decided;
  /// Every release from 0.4.0 on sets this.
  bool names_leads = false;
  bool is_draining = false;

  static auto fields(auto& self) {
    return std::tie(self.memory, self.clocks, self.feeds, self.feeds_carried, self.decided,
                    self.names_leads, self.is_draining);
  }
};

std::uint32_t count_carried(LocalTime now, const std::vector<Node*>& feeds) {
  return std::ranges::count_if(feeds, [&](const Node* node) { return node->carries_feed(now); });
}

/// The old process hears of no more switches, so it must have passed the channel on before any of
/// those can cut to the quickest feed. A second is left for one that is already on its way.
LocalTime before_unheard_cut(LocalTime now, const std::vector<Node*>& feeds) {
  LocalTime soonest = kNever;
  for (const Node* node : feeds) {
    if (const SignedEpoch* epoch = node->signed_epoch())
      soonest = std::min(soonest, now + kNotice - 1s + epoch->beacon.body.latency);
  }
  return soonest;
}

}  // namespace

bool Host::can_hand_over(LocalTime now) const {
  return std::ranges::all_of(feeds(), [&](const Node* node) { return node->can_hand_over(now); });
}

Bytes Host::hand_over(LocalTime now, UtcTime date, bool has_channel) {
  note_stop();
  HandedOver state{.memory = take_unsaved_memory(),
                   .clocks = save_clocks(now, date),
                   .feeds_carried = count_carried(now, feeds()),
                   .decided = control().decisions()->position(),
                   .names_leads = true,
                   .is_draining = state_->draining_};
  const LocalTime plays_until = has_channel ? before_unheard_cut(now, feeds()) : kNever;
  for (Node* node : feeds()) state.feeds.push_back(node->hand_over(now, plays_until));
  state_->has_handed_over_ = true;
  return encode_body(state);
}

bool Host::has_played_out(LocalTime now) const {
  return std::ranges::all_of(feeds(), [&](const Node* node) { return node->has_played_out(now); });
}

void Host::take_over(LocalTime now, UtcTime date, ByteView handed_over) {
  std::optional<HandedOver> state = decode_body<HandedOver>(handed_over);
  // Without the bookmarks, both processes would play the same frames.
  if (!state) throw std::invalid_argument("the running node's state cannot be read");
  if (!state->names_leads)
    throw std::invalid_argument(
        "the running program is older than 0.4.0; restart the node instead");
  if (state->memory) restore_memory(*state->memory);
  restore_clocks(now, date, state->clocks);
  for (FeedHandover& feed : state->feeds) {
    // A source whose disk lacks a decision must learn it from others before it signs.
    if (control().decisions()->position() < state->decided) feed.led_until.reset();
    std::swap(state_->inherited_[feed.feed], feed);
  }
  state_->feeds_carried_before_ = state->feeds_carried;
  if (state->is_draining) drain(now);
}

bool Host::has_taken_over(LocalTime now) const {
  // A relay's children may have gone to others, and it opens only the feeds that are asked for.
  if (state_->role() == Role::kRelay && !state_->links_.peers().empty()) return true;
  // Some feeds may end or fail just now, which is no fault of this program.
  return 2 * count_carried(now, feeds()) >= state_->feeds_carried_before_;
}

}  // namespace lockstep

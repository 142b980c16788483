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
  bool had_feed = false;

  static auto fields(auto& self) {
    return std::tie(self.memory, self.clocks, self.feeds, self.had_feed);
  }
};

bool has_any_feed(LocalTime now, const std::vector<Node*>& feeds) {
  return std::ranges::any_of(feeds, [&](const Node* node) { return node->has_fresh_beacon(now); });
}

}  // namespace

bool Host::can_hand_over(LocalTime now) const {
  return std::ranges::all_of(feeds(), [&](const Node* node) { return node->can_hand_over(now); });
}

Bytes Host::hand_over(LocalTime now, UtcTime date) {
  note_stop();
  HandedOver state{.memory = take_unsaved_memory(),
                   .clocks = save_clocks(now, date),
                   .had_feed = has_any_feed(now, feeds())};
  for (Node* node : feeds()) state.feeds.push_back(node->hand_over());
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
  if (state->memory) restore_memory(*state->memory);
  restore_clocks(now, date, state->clocks);
  for (FeedHandover& feed : state->feeds) std::swap(state_->inherited_[feed.feed], feed);
  state_->had_feed_ = state->had_feed;
}

bool Host::has_taken_over(LocalTime now) const {
  return !state_->had_feed_ || has_any_feed(now, feeds());
}

}  // namespace lockstep

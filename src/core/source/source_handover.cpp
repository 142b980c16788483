// How a leader keeps the lead through its upgrade.
//
// After a restart a source waits until others bear out its clock and the feed's silence. In an
// upgrade the old program vouches for both, so the new one signs while its links come up. A standby
// that signs spares bridges that time by itself. Any other is asked to wait.

#include "core/source/source.h"

namespace lockstep {

bool Source::prepare_handover(LocalTime now, bool is_input_replayed) {
  const Stream* spares = context_.feed.spares();
  const bool has_stand_in =
      spares != nullptr && clock_.has_mapping() && now < other_.heard_at + kLongestAnswer &&
      spares->signed_epoch().epoch_start.body.source.id() != context_.self &&
      clock_.to_feed(now) < spares->signed_epoch().beacon.body.time + (3 * kLongestAnswer);
  const bool keeps_lead =
      context_.leading && !has_stand_in && (is_input_replayed || slate_.is_up());
  if (now < next_upgrade_notice_) return keeps_lead;
  next_upgrade_notice_ = now + (kNewsInterval / 2);
  for (const Peer* peer : context_.links.peers()) {
    if (peer->role() == Role::kSource)
      context_.links.send(now, peer->id, encode_message(SourceMessage::kUpgrades, keeps_lead));
  }
  return keeps_lead;
}

Duration Source::held_back() const { return context_.leading ? line_.offset() : 0s; }

void Source::resume(LocalTime handed_over_at, bool has_passed_input) {
  state_ = Resuming{following(), handed_over_at + kLongestAnswer, !has_passed_input};
}

bool Source::is_resuming(LocalTime now) const {
  const Resuming* resuming = std::get_if<Resuming>(&state_);
  return resuming != nullptr && now < resuming->until && is_own_epoch();
}

bool Source::is_leader_upgrading(LocalTime now) const {
  return now < upgrade_.told_at + kLongestAnswer + kSilence;
}

bool Source::is_leader_upgrading_without_frames(LocalTime now) const {
  return is_leader_upgrading(now) && context_.feed.has_epoch() &&
         context_.feed.beacon().time > upgrade_.count_since + kSilence;
}

std::optional<std::string_view> Source::reason_to_lead(LocalTime now) {
  if (context_.feed.has_epoch()) {
    const Beacon& beacon = context_.feed.beacon();
    const std::pair count(beacon.epoch, beacon.next_frame);
    if (std::exchange(upgrade_.count, count) != count) upgrade_.count_since = beacon.time;
  }
  const std::optional<std::string_view> failure = watch_leader(now);
  if (is_resuming(now)) {
    const bool has_input = std::get<Resuming>(state_).needs_next_picture
                               ? placement_.has_next_picture()
                               : !placement_.input().entries().empty();
    const bool can_go_on = is_up(feeds_slate()) ? slate_.has_clip() : has_input;
    if (clock_.locked(now) && can_go_on) return "going on after an upgrade";
  } else {
    state_ = Following(following());
  }
  // An upgrade does not explain what was wrong while the old program still spoke.
  upgrade_.fails_since = failure ? std::min(upgrade_.fails_since, now) : kNever;
  if (upgrade_.fails_since < upgrade_.told_at || is_leader_upgrading_without_frames(now))
    return failure;
  return is_leader_upgrading(now) ? std::nullopt : failure;
}

}  // namespace lockstep

// The part of Runtime that hands the node to a new program, or takes it from an old one.

#include "app/program/runtime.h"
#include "os/net/os_clock.h"

namespace lockstep {

void Runtime::require_steady() const {
  if (handover_.is_under_way() || takeover_.is_under_way())
    throw std::runtime_error("an upgrade is under way already");
  if (stop_at_ != kNever) throw std::runtime_error("the node is stopping");
}

void Runtime::upgrade(const std::filesystem::path& program, const Reply& reply) {
  if (getpid() == 1)
    throw std::runtime_error("a container ends with its first process; replace the container");
  require_steady();
  if (const std::string& key = plan_.obstacle_to_upgrade(); !key.empty()) {
    throw std::runtime_error("a new " + key +
                             " waits for a restart, and cannot be taken up on air. Restart the "
                             "node instead, or take that change back first");
  }
  report({.name = "upgrading", .message = "starting " + program.string() + " beside this node"});
  reloads_before_upgrade_ = reloads_ - (reloading_ ? 1 : 0);
  has_batons_ = true;
  ends_.set_batons(Baton::for_successor);
  handover_.begin(program, config_.role() == Role::kSource ? Host::kReplayedInput : 0s, reply);
}

void Runtime::follow_upgrade(LocalTime now) {
  if (takeover_.is_under_way()) {
    if (host_.has_taken_over(now)) takeover_.note_working();
    if (const auto entries = takeover_.take_last_entries()) operations_.send_on(now, *entries);
  }
  // An upgrade may have failed for want of descriptors, and each baton has two.
  if (!handover_.is_under_way() && std::exchange(has_batons_, false))
    ends_.set_batons([](const std::string& /*name*/) { return Baton(); });
  if (!handover_.is_under_way() || stop_at_ != kNever) return;
  // The inputs' history must reach back beyond all that waits here.
  const Duration held = ends_.prepare_inputs(now, host_);
  const LocalTime ready_at = handover_.ready_at();
  if (now - held < ready_at) return;
  if (reloads_ != reloads_before_upgrade_) {
    handover_.call_off("the node's settings changed meanwhile, so try again");
  } else if (const std::string_view obstacle = obstacle_to_handover(now); obstacle.empty()) {
    if (handover_.commit()) leave_network();
  } else if (now > ready_at + held + Host::kLongestWaitToHandOver) {
    handover_.call_off(std::string(obstacle));
  }
}

std::string_view Runtime::obstacle_to_handover(LocalTime now) {
  if (!host_.can_hand_over(now)) {
    if (config_.role() == Role::kSource) {
      return "that would cost frames, as the latency is too short for this source to link up "
             "again. "
             "Raise the latency meanwhile, or restart it off air";
    }
    return "that would cost frames, as this edge holds too few to play while it joins again. Raise "
           "the latency meanwhile, or restart it off air";
  }
  if (ends_.is_near_cut(now, host_)) return "the channel is changing feed, so try again after that";
  return console_.is_at_rest() ? "" : "the node's disk is too slow, or full";
}

void Runtime::leave_network() {
  // A failure of this process would end the service, and the new program with it.
  watchdog_.rest();
  ends_.close_inputs();
  // An edge has more to record.
  if (config_.role() != Role::kEdge) operations_.stop(local_now());
  port_.leave();
  console_.leave_folder();
  Bytes state = host_.hand_over(local_now(), utc_now(), config_.has_channels());
  ends_.hand_over_finished(host_);
  handover_.go(std::move(state));
}

void Runtime::play_out() {
  for (LocalTime now = local_now(); !host_.has_played_out(now); now = local_now()) {
    ends_.output_due();
    host_.advance(now);
    operations_.note_playing_out(now);
    ends_.hand_over_finished(host_);
    std::this_thread::sleep_for(
        safe_sleep(std::max<Duration>(host_.next_wake() - local_now(), 0ns)));
  }
  ends_.dismiss_backup();
  if (config_.role() != Role::kEdge) return handover_.note_played_out({});
  operations_.stop(local_now());
  handover_.note_played_out(operations_.unconfirmed_entries());
}

}  // namespace lockstep

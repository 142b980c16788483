#pragma once

// A running host's side of `lockstep apply`. A part that changes its settings is on trial: if the
// host loses the set just after taking it, or just after the restart that it needs, nobody could
// send it a better one. So it goes back to what it had.

#include "app/config/applied_plan.h"
#include "app/console/state_file.h"
#include "core/host/host.h"

namespace lockstep {

class PlanFollower {
 public:
  /// `applied` outlives this, since going back starts the node afresh.
  PlanFollower(AppliedPlan& applied, const Config& config, Host& host, HelperThreads& helpers,
               EventSink& events);

  /// What a reload needs from disk, read off the node's thread.
  struct Reading {
    Config config;
    AppliedPlan applied;
  };
  /// Throws std::runtime_error if the host cannot run with the result.
  static Reading read(const std::filesystem::path& file, AppliedPlan applied,
                      const std::optional<SealedPart>& part);

  [[nodiscard]] const AppliedPlan& applied() const { return applied_; }
  /// One that the host has not yet taken or refused.
  [[nodiscard]] std::optional<SealedPart> new_part() const;
  /// The host now runs with `reading`, but for the settings in `for_restart`.
  void note_reload(const Reading& reading, const std::optional<SealedPart>& part,
                   std::string for_restart);
  void note_refusal(const SealedPart& part, const std::string& why);

  /// Call it a few times a second.
  void tick(LocalTime now);
  [[nodiscard]] bool has_lost_set() const { return has_lost_set_; }
  /// In plain words, for the wall.
  [[nodiscard]] std::vector<std::string> troubles(LocalTime now) const;

 private:
  void update_receipt();
  void save(LocalTime now, bool has_changed);

  AppliedPlan& applied_;
  Host& host_;
  EventSink& events_;
  StateFile file_;
  Digest settings_;
  std::string for_restart_;
  LocalTime trial_began_;
  LocalTime heard_at_ = kLongAgo;
  bool has_lost_set_ = false;
};

}  // namespace lockstep

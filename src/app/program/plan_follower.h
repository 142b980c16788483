#pragma once

// A running host's side of `lockstep apply`. A part that changes how it reaches the set is on
// trial: if the host loses the set just after taking it, or just after the restart that it needs,
// nobody could send it a better one. So it goes back to what it had, and tries the part again if
// that did not help either, calling the part's servers too, since the old ones may be gone. The
// trial ends as soon as it hears a server that the part has it join, since a silence after that is
// the line's.
//
// Only a fault of the part itself refuses it for good. If the host's own files or its disk are in
// the way, the part or the granted feed stays wanted, and is tried again.

#include "app/config/applied_plan.h"
#include "app/console/state_file.h"
#include "core/host/host.h"

namespace lockstep {

struct BadPart : std::runtime_error {
  explicit BadPart(const std::string& why, std::shared_ptr<const HostPart> key = nullptr)
      : std::runtime_error(why), renewal(std::move(key)) {}

  /// The settings in force with the part's key, if that is newer and the host can run with it.
  std::shared_ptr<const HostPart> renewal;
};

class PlanFollower {
 public:
  /// `applied` outlives this, since going back starts the node afresh.
  PlanFollower(AppliedPlan& applied, const Config& config, Host& host, HelperThreads& helpers,
               EventSink& events);

  /// What a reload needs from disk, read off the node's thread.
  struct Reading {
    Config config;
    AppliedPlan applied;
    /// What `config` would be if local.toml had not been edited since the start, if it has.
    std::optional<Config> before_local_edits;
    std::optional<std::string> reloaded_fallback;
  };
  /// Throws std::runtime_error if the host cannot run with the result, and BadPart if `part` is to
  /// blame.
  static Reading read(const std::filesystem::path& file, AppliedPlan applied,
                      const std::optional<SealedPart>& part);

  [[nodiscard]] const AppliedPlan& applied() const { return applied_; }
  /// One that the host has not yet taken or refused. An empty one takes back what a revoked
  /// operator has applied.
  [[nodiscard]] std::optional<SealedPart> new_part() const;
  /// Notes the feeds that the edge is told of.
  void learn_feeds(const Config& running);
  /// Whether applied() holds more than runs: a sealed feed's pass, or a plan that was read late.
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  /// Call it only between reloads.
  bool wants_reload(LocalTime now);
  /// Whether the host runs with the last part that the set has for it. An edge asks the servers.
  bool has_caught_up(LocalTime now);
  /// Whether it may still lack one that was applied before it started. This is quick.
  bool is_catching_up();
  /// The host now runs with `reading`, but for the settings of `running` that need a restart.
  /// Returns what to tell the operator, if anything.
  std::string note_reload(const Reading& reading, const std::optional<SealedPart>& part,
                          const Config& running);
  void note_refusal(const SealedPart& part, const std::string& why);
  /// Takes the key of a part whose settings are refused.
  void note_renewal(const HostPart& renewal);
  /// A reload has failed by the host's fault. Returns false if that is only the last failure again.
  bool note_hindrance(LocalTime now, const std::optional<SealedPart>& part, const std::string& why);

  /// Call it a few times a second.
  void tick(LocalTime now);
  /// The servers to call.
  [[nodiscard]] std::vector<HostPort> join(LocalTime now) const;
  [[nodiscard]] bool has_lost_set() const { return has_lost_set_; }
  /// It has just started from older settings, and only a start takes up those that it has missed.
  [[nodiscard]] bool must_start_again() const { return must_start_again_; }
  /// A setting that waits for a restart, and that an upgrade cannot take up on air. Or nothing.
  [[nodiscard]] const std::string& obstacle_to_upgrade() const { return obstacle_to_upgrade_; }
  /// In plain words, for the wall.
  [[nodiscard]] std::vector<std::string> troubles(LocalTime now) const;

 private:
  [[nodiscard]] bool has_revoked_signer() const;
  bool has_sets_log(LocalTime now);
  void read_stored_again(LocalTime now);
  /// Why the plan is not in force, or nothing. `aside` follows kLeavesPairOut.
  [[nodiscard]] std::string failure(std::string_view aside = {}) const;
  void hear_peers();
  void tell_of_forbidden_file();
  void review_fresh_start(LocalTime now);
  /// Has it taken again if a server of its `join` answers after all. Returns whether one did.
  bool acquit_given_up_part();
  /// Returns whether `applied_` has changed.
  bool note_first_contact(LocalTime now);
  std::string tell_if_set_aside();
  void tell_of_local_file(const LocalEffect& effect);
  void update_receipt();
  void save(LocalTime now, bool has_changed);

  struct Hindrance {
    std::string why;
    /// Of the part that it holds up, or else of the one in force.
    UtcTime version;
    LocalTime retry_at;
  };

  AppliedPlan& applied_;
  Host& host_;
  HelperThreads& helpers_;
  EventSink& events_;
  std::filesystem::path state_dir_;
  StateFile file_;
  std::future<AppliedPlan> stored_;
  LocalTime read_stored_at_ = kLongAgo;
  Role role_;
  Digest settings_;
  bool has_sealed_feeds_;
  bool is_behind_ = false;
  bool was_read_late_ = false;
  std::optional<Hindrance> hindrance_;
  /// What local.toml does now.
  std::string local_effect_;
  std::shared_ptr<const Decisions> learned_from_;
  std::string for_restart_;
  std::string obstacle_to_upgrade_;
  std::string told_forbidden_;
  std::vector<HostPort> join_;
  UtcTime file_stamp_;
  LocalTime started_at_;
  UtcTime started_on_;
  LocalTime trial_began_;
  LocalTime first_heard_at_ = kNever;
  LocalTime signer_revoked_at_ = kNever;
  bool is_catching_up_ = true;
  /// Since when it waits for its disk, to start again.
  std::optional<LocalTime> wants_fresh_start_;
  bool must_start_again_ = false;
  LocalTime heard_at_ = kLongAgo;
  bool has_lost_set_ = false;
};

}  // namespace lockstep

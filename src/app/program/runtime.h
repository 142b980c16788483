#pragma once

// The event loop: it gives a Host its port, its clock, and its inputs or outputs. A turn reads what
// has arrived, advances the host and sends. One thread does that, and a pool helps it with the
// feeds' jobs, which share nothing. So the core needs no locks. Whatever may block runs elsewhere.

#include <optional>

#include "app/config/config.h"
#include "app/console/console.h"
#include "app/program/address_book.h"
#include "app/program/content_checks.h"
#include "app/program/exit_timer.h"
#include "app/program/feed_ends.h"
#include "app/program/host_troubles.h"
#include "app/program/line_watch.h"
#include "app/program/mailbox.h"
#include "app/program/plan_follower.h"
#include "app/program/port.h"
#include "app/program/record_upkeep.h"
#include "app/program/remote_work.h"
#include "app/program/signals.h"
#include "app/program/stuck_node.h"
#include "app/upgrade/handover.h"
#include "app/upgrade/takeover.h"
#include "app/wall/operations.h"
#include "os/net/job_pool.h"

namespace lockstep {

class Runtime final : private Platform {
 public:
  /// How the answer to a reload begins if the node has not taken up its file.
  static constexpr std::string_view kNothingChanged = "nothing was changed: ";

  /// All that concerns upgrades, which outlasts a Runtime.
  struct Upgrades {
    Handover& handover;
    Takeover& takeover;
    /// What the old program's host handed over, if there was one.
    Bytes state;
    /// What was checked of its log before that.
    CheckedLog checked_log;
  };

  /// Throws std::runtime_error if a port is taken. Its destruction starts `exit_timer`.
  Runtime(Config config, AppliedPlan& applied, const Signals& signals, ExitTimer& exit_timer,
          const Upgrades& upgrades, EventSink& log);

  /// Returns when a signal has stopped the node, a plan has lost it the set, or it has handed over.
  void run();
  [[nodiscard]] bool has_lost_set() const { return plan_.has_lost_set(); }
  [[nodiscard]] bool must_start_again() const { return restarts_ || plan_.must_start_again(); }

 private:
  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override;
  MutableBytes add_datagrams(LineIndex line, const Address& to, size_t size, size_t count) override;
  void seal(Cipher& key, MutableBytes datagrams, size_t size) override {
    port_.seal(key, datagrams, size);
  }
  [[nodiscard]] bool joins_runs() const override { return true; }
  void end_run() override { port_.end_run(); }
  bool is_full(LineIndex line, const Address& to) override { return port_.is_full(line, to); }
  void report(Event event) override;
  FrameOutput& output_for(const std::string& feed) override { return ends_.destinations(feed); }
  bool are_outputs_current(LocalTime now) override;
  void feed_opened(LocalTime now, Node& node) override;
  void feed_closing(LocalTime now, Node& node) override;
  LocalTime run_jobs(LocalTime now, size_t count, const JobPool::Job& job) override;
  [[nodiscard]] bool may_have_input(const Node& node) const override {
    return ends_.has_input(node.feed());
  }
  LocalTime read_input(LocalTime now, Node& node) override;

  void start();
  /// Hands the node what has arrived, and sends what it has to say.
  void take_turn();
  /// How long arrivals may wait.
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] LocalTime end_of_receiving(LocalTime start) const;
  /// Sleeps until there is something for the next turn, and sees to signals and finished tasks.
  void wait();
  void handle_signal(int number);
  /// A relay first hands its children over.
  void stop(LocalTime now);
  void drain(const Reply& reply);
  RemoteWork::Hooks hooks_for_remote_work();

  /// Throws std::runtime_error while the node stops, or is in an upgrade.
  void require_steady() const;
  void upgrade(const std::filesystem::path& program, const Reply& reply);
  /// Hands over when the new program is ready and the moment is good, and reports to an old one.
  void follow_upgrade(LocalTime now);
  /// Empty if there is none.
  std::string_view obstacle_to_handover(LocalTime now);
  void leave_network();
  /// Plays the frames in hand, and closes the record.
  void play_out();

  /// Runs it off this thread. What it throws is thrown here.
  void work_on_decisions(std::function<void()> work);
  void follow_plan(LocalTime now);
  void take_new_part();
  /// Reads the node's files again, and any new part of the plan, off this thread.
  void reload(const Reply& reply);
  void apply(const PlanFollower::Reading& reading, const std::optional<SealedPart>& part,
             const Reply& reply);
  HostStatus review_content(const std::string& feed);
  /// Gives the host its feeds and their priority.
  void instruct_host(const Config& config);
  void refuse_reload(const std::string& why, const std::optional<SealedPart>& part,
                     const Reply& reply);
  void refuse_part(const std::string& why, const SealedPart& part, const Reply& reply);
  void finish_reload();
  /// A reading that hangs is left behind, and whatever it brings later is ignored.
  void give_up_slow_reload(LocalTime now);

  struct Reloading {
    std::uint64_t number = 0;
    LocalTime began{};
    std::optional<SealedPart> part;
    Reply reply;
  };

  Config config_;
  const Signals& signals_;
  Handover& handover_;
  Takeover& takeover_;
  EventSink& log_;
  HelperThreads helpers_;
  Mailbox mailbox_{helpers_};
  HostTroubles host_troubles_{helpers_, log_};
  RecordUpkeep record_upkeep_{helpers_, log_};
  ContentChecks content_checks_{helpers_, log_};
  Port port_;
  FeedEnds ends_;
  Host host_;
  AddressBook address_book_;
  LineWatch line_watch_;
  /// What follows is destroyed first, so the record and the controls are saved by then.
  ExitTimer::Stage closing_ends_;
  Operations operations_;
  Console console_;
  PlanFollower plan_;
  RemoteWork remote_work_{host_.remote_desk(), config_, helpers_, log_, hooks_for_remote_work()};
  ExitTimer::Stage saving_state_;

  Watchdog watchdog_{end_stuck_node};
  JobPool jobs_;
  LocalTime jobs_ended_at_ = kLongAgo;
  Duration suspended_{};
  LocalTime chores_at_ = kLongAgo;
  /// Arrivals do not wake the thread before this, so that they are handled in batches.
  LocalTime listen_at_ = kLongAgo;
  /// The start of the last turn that had arrivals.
  LocalTime heard_at_ = kLongAgo;
  LocalTime rest_until_ = kLongAgo;
  /// When the next turn is to begin, at the latest.
  LocalTime wake_at_ = kNever;
  LocalTime stop_at_ = kNever;
  /// The recent longest that a turn took after its jobs.
  Duration sending_time_{};
  bool input_ready_ = false;
  bool has_batons_ = false;
  bool restarts_ = false;
  std::optional<Reloading> reloading_;
  std::uint64_t reloads_ = 0;
  std::uint64_t reloads_before_upgrade_ = 0;
  /// Those that have not come back, whether or not they are still wanted.
  size_t readings_ = 0;
  /// Who waits for the reload after this one.
  Reply next_reload_;
  std::vector<pollfd> watched_;
};

}  // namespace lockstep

#pragma once

// The API's copy of the log of decisions, which any thread may use. It fetches only what it lacks.
// Requests take turns at it.

#include <atomic>
#include <future>

#include "app/api/other_servers.h"
#include "app/api/recent.h"
#include "app/api/settings.h"
#include "app/console/orders.h"
#include "core/control/decisions.h"

namespace lockstep {

struct InForce {
  std::shared_ptr<const Decisions> decisions;
  std::vector<ControlRecord> revocations;
  /// The set's, when this was read.
  UtcTime date{};
  /// See DeskAnswer::is_current.
  std::optional<bool> is_current;

  [[nodiscard]] const Rights& table() const;
};

/// Each call throws ApiFailure, and has then changed nothing.
class RemoteLog final : ServerDesk {
 public:
  using Turn = std::unique_lock<std::timed_mutex>;

  explicit RemoteLog(const ApiSettings& settings)
      : settings_(settings), client_(*this, settings.load_key()) {}

  /// For requests that need no key. It goes by what the servers last said, and asks them again
  /// meanwhile, so that an operator still sees the status while they are down. A key that has
  /// expired or cannot be read may be revoked too.
  void refuse_if_revoked();
  /// By the newest log among the servers that answer.
  std::shared_ptr<const InForce> in_force();
  /// What was last read, however old. It never waits for a server.
  std::optional<InForce> last_known();
  /// The first reading that most keepers vouched for, so it has all that was done before the start.
  std::shared_ptr<const FactMap> first_confirmed();
  void read(DeskRequest::Kind how, const std::function<void(const DecisionLog&)>& use);
  /// The same within change(). The log is good until the turn ends.
  const DecisionLog& read(const Turn& turn, DeskRequest::Kind how);
  DeskAnswer decide(const OrderChannel::Drafter& draft, const std::function<bool()>& is_awaited);
  std::string check_latency(const DeskRequest& order);
  DeskAnswer revoke(const ControlRecord& revocation);
  /// Runs `work`, which may change the log, in a turn of its own.
  void change(const std::function<void(const Turn&)>& work);

 private:
  Turn take_turn();
  /// By the server that is in use.
  std::shared_ptr<const InForce> read_in_force();
  /// Leaves that server if another is ahead of it, and returns whether it did.
  bool leave_if_behind(const Position& have);
  /// Stays with one server while that works, and otherwise tries the next.
  DeskAnswer visit(const Turn& turn, const std::function<DeskAnswer(const Signer&)>& work);
  DeskAnswer ask(DeskRequest request) override { return visit_->ask(std::move(request)); }

  const ApiSettings& settings_;
  Recent<InForce> recent_{500ms};
  OtherServers others_{settings_};
  Recent<bool> comparison_{500ms};
  Recent<FactMap> confirmation_{500ms};
  /// `asking_mutex_` guards it.
  std::shared_ptr<const FactMap> first_confirmed_;
  /// Only `recent_` fetches change it, and they hold `asking_mutex_` to do so.
  InForce last_read_;
  LocalTime read_at_ = kLongAgo;
  /// Since that was read. Whoever has made a change must see it.
  std::atomic<bool> has_changed_ = false;

  std::atomic<bool> is_revoked_ = false;
  std::atomic<LocalTime> visited_at_ = kLongAgo;

  /// Counts on with each failure, and wraps around the servers.
  std::atomic<size_t> server_ = 0;

  /// Guards the next two.
  std::timed_mutex turns_;
  std::unique_ptr<ServerDesk> visit_;
  LogClient client_;

  std::mutex asking_mutex_;
  LocalTime asked_at_ = kLongAgo;
  /// Last, so that it ends before the rest goes.
  std::shared_future<void> asking_;
};

}  // namespace lockstep

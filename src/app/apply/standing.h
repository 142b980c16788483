#pragma once

// How the running set stands towards a plan, host by host.

#include "app/console/visit.h"
#include "app/keys/admissions.h"
#include "app/plan/rollout.h"

namespace lockstep {

struct HostStanding {
  /// kOwnFile: it runs by a file that someone has edited, or that another copy of the plan wrote.
  enum class State : std::uint8_t { kInForce, kRestart, kRefused, kDiffers, kOwnFile, kSilent };

  std::string name;
  State state = State::kSilent;
  /// What needs the restart, or why it refused or differs.
  std::string detail;
  std::string program;
  /// What its local.toml does.
  std::string local;
};

/// Judges the hosts' receipts.
class Expectation {
 public:
  /// `position` is where the log stands.
  Expectation(const Plan& plan, const Layout& layout, const Admissions& admitted,
              const Credentials& visitor, const Position& position);

  [[nodiscard]] std::vector<NodeId> hosts() const;
  [[nodiscard]] HostStanding judge(const PlanReceipt& receipt) const;
  /// In the plan's order.
  [[nodiscard]] std::vector<HostStanding> judge(const DeskVisit::Receipts& receipts) const;

 private:
  struct Expected {
    std::string name;
    UtcTime key_issued = UtcTime::max();
    std::uint64_t settings = 0;
    /// Of the file in an edge's folder, if that is here.
    std::optional<UtcTime> written_stamp;
    std::uint64_t written_settings = 0;
  };

  [[nodiscard]] bool has_unknown_file(const PlanReceipt& receipt) const;

  std::vector<NodeId> order_;
  std::map<NodeId, Expected> expected_;
  std::vector<UtcTime> stamps_;
  Position position_;
};

struct Standing {
  /// What the plan's table would change in the running one, a line each.
  std::string changes;
  std::vector<HostStanding> hosts;
  /// The grants and withdrawals that lie over the plan, a line each.
  std::string over_plan;

  [[nodiscard]] bool has_any(HostStanding::State state) const;
  [[nodiscard]] bool matches() const;
  /// A line for each state, detail and program, with its hosts.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] std::string json(bool was_applied) const;
};

/// Whether the folder with that list has signed the table of `version`, or one made from it.
bool knows_table(const Admissions& admitted, UtcTime version);

/// Whether the list revokes the key with which `running` lists `host`. A plan that this folder has
/// never heard of may have admitted the name again.
bool has_revoked_listed(const Admissions& admitted, const Rights& running, const std::string& host);

/// The receipt of the server that a plan goes to: the first of `servers` that has the latest log.
/// One whose key is revoked, or is about to be, comes last, since the others will not listen to it.
std::optional<PlanReceipt> choose_server(const std::map<NodeId, UtcTime>& revoked_until,
                                         const std::vector<NodeId>& servers,
                                         const DeskVisit::Receipts& receipts);

}  // namespace lockstep

#pragma once

#include "core/control/control.h"
#include "core/control/rules.h"
#include "core/link/test_network.h"

namespace lockstep::test {

/// What a command with a key does, without blocking: it reads the log from a server, signs a
/// change, and does so again if another comes first.
class Command : public std::enable_shared_from_this<Command> {
 public:
  using Draft = std::function<Change(const FactMap&)>;
  /// It may throw RefusedChange.
  using DraftByLog = std::function<Change(const DecisionLog&)>;

  static std::shared_ptr<Command> give(LocalTime now, Control& server, Draft draft,
                                       Signer signer = test_authority()) {
    const auto by_log = [draft = std::move(draft)](const DecisionLog& log) {
      return draft(log.facts());
    };
    return give(now, server, DraftByLog(by_log), std::move(signer));
  }
  static std::shared_ptr<Command> give(LocalTime now, Control& server, DraftByLog draft,
                                       Signer signer = test_authority()) {
    auto command = std::make_shared<Command>(server, std::move(draft), std::move(signer));
    command->read(now);
    return command;
  }

  Command(Control& server, DraftByLog draft, Signer signer)
      : server_(server), draft_(std::move(draft)), signer_(std::move(signer)) {}

  [[nodiscard]] bool is_done() const { return outcome && outcome->kind == Outcome::Kind::kDone; }

  std::optional<Outcome> outcome;
  /// It takes no further step.
  bool is_killed = false;

 private:
  void read(LocalTime now) {
    server_.serve(now, {.kind = DeskRequest::Kind::kSettle, .have = log_.position()},
                  std::bind_front(&Command::propose, shared_from_this()));
  }
  void propose(LocalTime now, const DeskAnswer& answer) {
    if (is_killed) return;
    if (answer.outcome.kind != Outcome::Kind::kDone) return end(now, answer);
    log_.merge(answer.entries);
    Change change;
    try {
      change = draft_(log_);
    } catch (const RefusedChange& refusal) {
      outcome = {Outcome::Kind::kRefused, refusal.what()};
      return;
    }
    server_.serve(now, {.kind = DeskRequest::Kind::kPropose, .entry = log_.draft(change, signer_)},
                  std::bind_front(&Command::end, shared_from_this()));
  }
  void end(LocalTime now, const DeskAnswer& answer) {
    if (is_killed) return;
    if (answer.outcome.kind == Outcome::Kind::kOvertaken) return read(now);
    outcome = answer.outcome;
  }

  Control& server_;
  DraftByLog draft_;
  Signer signer_;
  DecisionLog log_{test_credentials("any", Role::kEdge), rules_of_decisions()};
};

inline Command::Draft editing(std::function<void(Rights&)> edit, std::string summary = {}) {
  return [edit = std::move(edit), summary = std::move(summary)](const FactMap& facts) {
    Rights table = table_in(facts).value_or(Rights{});
    edit(table);
    return Change{
        .summary = summary,
        .edits = edits_for_table(facts, facts_of(table), {next_serial(facts, kTestDate)})};
  };
}

inline Command::Draft for_all_feeds(const ControlRecord& control) {
  return [control](const FactMap& facts) {
    return Change{.edits = edits_for_control(facts, control, kEvery, {kTestDate}, "a test")};
  };
}

}  // namespace lockstep::test

#pragma once

// What is in force, read from the log's facts or from an edge's view of them. It never changes, so
// any thread may keep it.

#include <functional>

#include "core/control/fact_keys.h"
#include "core/control/part.h"
#include "core/control/policy.h"
#include "core/log/entry.h"

namespace lockstep {

using MatchesByFeed = std::map<std::string, std::vector<const Rights::Match*>, std::less<>>;

class Decisions {
 public:
  Decisions() : Decisions({}, {}) {}
  /// It shares the table with `before`, if that is the same.
  Decisions(const Position& position, FactMap facts, const Decisions* before = nullptr);

  [[nodiscard]] const Position& position() const { return position_; }
  [[nodiscard]] const FactMap& facts() const { return facts_; }
  /// With the matches' ends as commands have moved them. Null if no rights were ever stated.
  [[nodiscard]] const std::shared_ptr<const Rights>& table() const { return table_->rights; }
  /// It knows no feed's latency, so a right to a match ends with the match.
  [[nodiscard]] const RightsIndex& rights() const { return table_->index; }
  [[nodiscard]] std::uint16_t wire_level() const {
    return facts_.get<std::uint16_t>(fact::kWireLevel).value_or(0);
  }

  /// `end_moved_at` is as in DecisionHistory.
  [[nodiscard]] Policy policy_for(std::string_view node, const std::string& feed, UtcTime date,
                                  UtcTime end_moved_at = {}) const;
  /// A feed's own control, or else that for all feeds. It may be an undoing.
  [[nodiscard]] std::optional<ControlFact> control(const std::string& feed, RecordKind kind,
                                                   std::string_view subject = {}) const;

  /// A feed that has matches is off air between them. `off-air` and `on-air` overrule that until
  /// their stated end, or until a match begins or ends.
  [[nodiscard]] bool is_off_air(const std::string& feed, UtcTime date) const;
  /// When that `off-air` or `on-air` lapses.
  [[nodiscard]] UtcTime end_of(const ControlFact& air, const std::string& feed) const;
  /// In order and apart. Of `off-air` and `on-air`, it knows only the last.
  [[nodiscard]] std::vector<Period> off_air_periods(const std::string& feed) const;
  /// Whether the plan has `feed` off air, and whatever still plays is no match.
  [[nodiscard]] bool is_between_matches(const std::string& feed, UtcTime date) const;
  /// The matches on the feed.
  [[nodiscard]] std::span<const Rights::Match* const> matches_on(std::string_view feed) const;
  [[nodiscard]] const MatchesByFeed& matches() const { return table_->matches; }

  struct EndWarning {
    /// In words, if rights to the feed end within five minutes.
    std::optional<std::string> text;
    /// The dates for which this table gives the same.
    Period holds;
  };
  /// It may go through every edge, so keep the result.
  [[nodiscard]] EndWarning warning_of_end(const std::string& feed, UtcTime date) const;

  /// Nothing if it has none by that kind of key.
  [[nodiscard]] std::vector<ControlRecord> part_pages(std::string_view host,
                                                      bool is_by_operator) const;

  using DateOfFeed = std::function<UtcTime(const std::string&)>;
  /// The controls and the table, a line each. By `date_of`, an `off-air` may have ended.
  [[nodiscard]] std::string listing(const DateOfFeed& date_of = {}) const;
  /// The listing's line for the control under `key`. Empty unless it is in force.
  [[nodiscard]] std::string line_for(const std::string& key, const DateOfFeed& date_of) const;

 private:
  struct Table {
    explicit Table(const FactMap& facts);

    std::shared_ptr<const Rights> rights;
    RightsIndex index;
    std::shared_ptr<const Membership> membership;
    MatchesByFeed matches;
  };

  /// Whether the operator has said that it is over, so that it cannot be overrunning.
  [[nodiscard]] bool was_ended(const Rights::Match& match, UtcTime end_moved_at) const;
  [[nodiscard]] bool is_in_match(const std::string& feed, UtcTime date) const;

  Position position_;
  FactMap facts_;
  std::shared_ptr<const Table> table_;
};

/// The control that the fact under `key` gives or undoes. Nothing for one of a later release.
std::optional<ControlRecord> control_in(std::string_view key, const ControlFact& control);

}  // namespace lockstep

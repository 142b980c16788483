#include "core/control/control_order.h"

#include <fmt/format.h>

#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

void require_planned_host(const FactMap& facts, const std::string& name, Role role) {
  const auto host = facts.get<HostFact>(fact::key(fact::kHost, name));
  // A source can be an edge's supplier too.
  if (facts.under(fact::kHost).empty() ||
      (host && (host->role == Role::kEdge) == (role == Role::kEdge)))
    return;
  throw RefusedChange(fmt::format("the plan has no {} named {}", to_string(role), name));
}

void require_planned_names(const FactMap& facts, const DeskRequest& request,
                           std::span<const std::string> own_feeds) {
  const std::string& feed = request.name;
  if (!feed.empty() && feed != kEvery && !facts.under(fact::kFeed).empty() &&
      !facts.contains(fact::key(fact::kFeed, feed)) && std::ranges::count(own_feeds, feed) == 0) {
    const auto match = facts.get<MatchFact>(fact::key(fact::kMatch, feed));
    throw RefusedChange(fmt::format(
        "the plan has no feed named {}{}", feed,
        match ? fmt::format("; that match is on {}", fmt::join(match->feeds, ", ")) : ""));
  }
  // A host may have been admitted by hand.
  if (request.is_forced) return;
  const ControlRecord& control = request.records.front();
  if (control.kind == RecordKind::kBan) require_planned_host(facts, control.subject, Role::kRelay);
  if (control.kind != RecordKind::kPin) return;
  require_planned_host(facts, control.subject, Role::kEdge);
  if (control.in_force) require_planned_host(facts, control.argument, Role::kRelay);
}

}  // namespace

Change change_of_control(const FactMap& facts, const DeskRequest& request, UtcTime date,
                         const std::string& author, std::span<const std::string> own_feeds) {
  const ControlRecord& control = request.records.front();
  const Period period = request.period(date);
  const std::array named{request.name.empty() ? std::string(kEvery) : request.name};
  Change change{.summary = describe(control) + period_text({.until = period.until})};
  if (!request.name.empty()) change.summary += fmt::format(" (feed {})", request.name);
  for (const std::string& feed : request.name.empty() && !own_feeds.empty()
                                     ? own_feeds
                                     : std::span<const std::string>(named)) {
    std::ranges::move(edits_for_control(facts, control, feed, period, author),
                      std::back_inserter(change.edits));
  }
  // What is in the log can be undone, even once the plan has dropped its names.
  const auto is_there = [&](const Edit& edit) { return facts.contains(edit.key); };
  if (control.in_force || std::ranges::none_of(change.edits, is_there))
    require_planned_names(facts, request, own_feeds);
  return change;
}

}  // namespace lockstep

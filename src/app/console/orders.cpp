#include "app/console/orders.h"

#include <fmt/format.h>

#include "app/config/config.h"
#include "app/config/units.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kWaitForEffect = 10s;
constexpr std::string_view kSlateUnknown =
    "Without a plan, only a source knows whether it has a slate, and one that has none plays on. "
    "`lockstep status` there says if the slate is up.\n";

/// Away from a source, only a plan says which feeds have a slate.
void require_planned_slates(const FactMap& facts, std::string_view only) {
  for (const auto& [key, value] : facts.under(fact::kFeed)) {
    const std::string_view feed = fact::word(key, 2);
    if ((only.empty() || only == feed) && !facts.contains(fact::key(fact::kSlate, feed)))
      throw RefusedChange(fmt::format("the plan gives the feed {} no `slate`", feed));
  }
}

}  // namespace

/// "30m" is how a match's extra time is usually written.
Duration length_of(const std::string& text) {
  const std::optional<Duration> length = parse_duration(text.ends_with('m') ? text + "in" : text);
  if (!length || *length <= 0ns || *length > 24h * 366)
    throw std::runtime_error("write a length of time with its unit, such as 30m or 2h");
  return *length;
}

ControlRecord latency_record(const std::string& text) {
  if (text == "default") return {.kind = RecordKind::kLatency, .in_force = false};
  const std::optional<Duration> latency = parse_duration(text);
  if (!latency || *latency < kMinLatency || *latency > kMaxLatency) {
    throw std::runtime_error(
        fmt::format("the latency needs a unit, as in 1500ms, and lies between {} ms and {} s; "
                    "`default` returns to the source's file",
                    to_ms(kMinLatency), to_seconds(kMaxLatency)));
  }
  return {.kind = RecordKind::kLatency, .latency = *latency};
}

DeskRequest request_to_move_end(const std::string& match, std::optional<Duration> more,
                                std::optional<UtcTime> until) {
  return {.kind = until ? DeskRequest::Kind::kExtendUntil : DeskRequest::Kind::kMoveEnd,
          .name = match,
          .length = more,
          .until = until};
}

OrderChannel::Advised OrderChannel::give_control(const DeskRequest& request) {
  const ControlRecord& control = request.records.front();
  std::string advice = ask_beside(Verb::kAdvise, request);
  DeskAnswer answer = decide(request, [&](const LogClient& client, const std::string& author) {
    if (control.kind == RecordKind::kSlateOn && control.in_force) {
      require_planned_slates(client.log().facts(), request.name);
      if (advice.empty() && client.log().facts().under(fact::kFeed).empty()) advice = kSlateUnknown;
    }
    const Period period = request.period(client.date());
    return Change{
        .summary = describe(control) + period_text({.until = period.until}),
        .edits = edits_for_control(client.log().facts(), control,
                                   request.name.empty() ? kEvery : request.name, period, author)};
  });
  // Only its source knows how little latency a feed can have.
  const bool sets_latency = control.kind == RecordKind::kLatency && control.in_force;
  for (const LocalTime end = local_now() + kWaitForEffect;
       sets_latency && answer.outcome.kind == Outcome::Kind::kDone;) {
    const std::string failure = ask_beside(Verb::kCheck, request);
    if (failure.empty()) break;
    if (local_now() > end)
      throw Disobeyed(fmt::format("not done: {}.\n{}", answer.summary, failure));
  }
  return {std::move(answer), std::move(advice)};
}

DeskAnswer OrderChannel::move_end(const std::string& match, std::optional<Duration> more,
                                  std::optional<UtcTime> until) {
  const DeskRequest request = request_to_move_end(match, more, until);
  return decide(request, [&](const LogClient& client, const std::string& /*author*/) {
    const FactMap& facts = client.log().facts();
    return change_of_end(facts, match, request.extension(facts), client.date());
  });
}

DeskAnswer OrderChannel::undo(const Credentials& ours, const std::string& author,
                              std::uint64_t since) {
  return decide({}, [&](const LogClient& client, const std::string& /*undoer*/) {
    return change_to_undo(client.log(), ours, author, since, client.date());
  });
}

Change change_of_rights(const LogClient& client, const std::string& author, const RightsEdit& edit,
                        std::span<const FiledTable> planned, Rights& rights) {
  const FactMap& facts = client.log().facts();
  rights =
      table_in(facts).value_or(planned.empty() ? Rights::open_to_all() : planned.front().rights());
  Change change{.summary = edit_by_present_times(facts, rights, edit)};
  std::vector<UtcTime> made_from;
  if (!planned.empty()) made_from = {planned.front().stamp.serial};
  change.edits = edits_for_table(facts, facts_of(rights),
                                 {next_serial(facts, client.date()), author}, made_from);
  return change;
}

}  // namespace lockstep

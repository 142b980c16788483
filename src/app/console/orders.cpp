#include "app/console/orders.h"

#include <fmt/format.h>

#include <ranges>
#include <thread>

#include "app/config/config.h"
#include "app/config/units.h"
#include "core/control/control_order.h"
#include "core/control/overlaps.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kLookEvery = 200ms;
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

/// See Change::stated. What an order takes away is always there, so its edits show all of that.
std::vector<Edit> stated_by(RightsEditor editor, const RightsOrder& order, const Rights& table) {
  Rights stated;
  if (editor == define_site) stated.sites = {{order.name, order.members}};
  if (editor == define_group && !order.removes) stated.groups = {{order.name, order.members}};
  if (editor == trust_clocks) {
    for (const std::string& node : order.members)
      stated.trusted_clocks.push_back({node, order.name});
  }
  if (editor == grant_rights) {
    for (const std::string& name : split_at_commas(order.name)) {
      if (table.find_match(name) != nullptr) {
        stated.match_grants.push_back({name, order.members});
      } else {
        stated.grants.push_back({name, order.members, order.period});
      }
    }
  }
  return facts_of({}).edits_towards(facts_of(stated));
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
                                std::optional<UtcTime> until, bool is_forced) {
  return {.kind = until ? DeskRequest::Kind::kExtendUntil : DeskRequest::Kind::kMoveEnd,
          .is_forced = is_forced,
          .name = match,
          .length = more,
          .until = until};
}

std::string OrderChannel::await_latency(const DeskRequest& order) {
  for (const LocalTime began = local_now();; std::this_thread::sleep_for(kLookEvery)) {
    std::string failure;
    try {
      failure = check_latency(order);
    } catch (const std::runtime_error&) {
      failure = "It is in the log, but no node says whether the feeds have taken it.";
    }
    if (failure.empty() || local_now() >= began + wait_for_effect_) return failure;
  }
}

OrderChannel::Advised OrderChannel::give_control(const DeskRequest& request) {
  const ControlRecord& control = request.records.front();
  const bool is_latency = control.kind == RecordKind::kLatency && control.in_force;
  std::string advice = ask_beside(Verb::kAdvise, request);
  DeskAnswer answer = decide(request, [&](const LogClient& client, const std::string& author) {
    std::vector<std::string> published;
    // A latency is not done until a feed is seen to take it, so it needs no guess.
    if (!is_latency)
      std::ranges::copy(std::views::keys(client.least_latencies()), std::back_inserter(published));
    Change change = change_of_control(client.log().facts(), request, client.date(), author,
                                      std::array{std::string(kEvery)}, published);
    if (control.kind == RecordKind::kSlateOn && control.in_force) {
      require_planned_slates(client.log().facts(), request.name);
      if (advice.empty() && client.log().facts().under(fact::kFeed).empty()) advice = kSlateUnknown;
    }
    if (is_latency) refuse_short_latency(client, request);
    return change;
  });
  if (is_latency && answer.outcome.kind == Outcome::Kind::kDone) {
    if (const std::string failure = await_latency(request); !failure.empty())
      throw Disobeyed(fmt::format("not done: {}.\n{}", answer.summary, failure));
  }
  return {std::move(answer), std::move(advice)};
}

DeskAnswer OrderChannel::move_end(const std::string& match, std::optional<Duration> more,
                                  std::optional<UtcTime> until, bool is_forced) {
  const DeskRequest request = request_to_move_end(match, more, until, is_forced);
  return decide(request, [&](const LogClient& client, const std::string& /*author*/) {
    return request.move_end(client.log().facts(), client.date());
  });
}

DeskAnswer OrderChannel::undo(const Credentials& ours, const std::string& author,
                              std::uint64_t since) {
  return decide({}, [&](const LogClient& client, const std::string& /*undoer*/) {
    return change_to_undo(client.log(), ours, author, since, client.date());
  });
}

Change change_of_rights(const LogClient& client, const std::string& author, RightsEditor editor,
                        const RightsOrder& order, std::span<const FiledTable> planned,
                        Rights& rights) {
  const FactMap& facts = client.log().facts();
  rights =
      table_in(facts).value_or(planned.empty() ? Rights::open_to_all() : planned.front().rights());
  mind_unserved_takers(order, rights);
  RightsOrder dated = order;
  dated.date = client.date();
  Change change{.summary = edit_by_present_times(facts, rights, std::bind_front(editor, dated))};
  change.stated = stated_by(editor, order, rights);
  std::vector<UtcTime> made_from;
  if (!planned.empty()) made_from = {planned.front().stamp.serial};
  change.edits = edits_for_table(facts, facts_of(rights),
                                 {next_serial(facts, client.date()), author}, made_from);
  if (!order.is_forced && editor != withdraw_rights)
    refuse_overlaps(facts, change.edits, client.date());
  return change;
}

}  // namespace lockstep

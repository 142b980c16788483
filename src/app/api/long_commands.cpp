#include "app/api/long_commands.h"

#include <fmt/format.h>

#include <sstream>

#include "app/api/own_command.h"
#include "app/api/preconditions.h"
#include "app/api/readings.h"
#include "app/api/scope.h"
#include "app/api/seen_plans.h"
#include "app/api/sent_plan.h"
#include "app/config/document.h"
#include "app/keys/files.h"
#include "app/plan/plan.h"
#include "core/base/utc_text.h"

namespace lockstep::api {
namespace {

namespace fs = std::filesystem;
using enum ApiFailure::Status;
using Words = std::vector<std::string>;

CommandResult run_in_turn(const ApiCall& call, Words words) {
  auto& turns = call.backend.sites_turns;
  std::unique_lock turn(turns.at(std::hash<std::string>{}(call.token.site) % turns.size()),
                        std::defer_lock);
  if (call.token.role == TokenRole::kSite) turn.lock();
  auto& places = call.token.role == TokenRole::kSite ? call.backend.sites_processes
                                                     : call.backend.operators_processes;
  if (!places.try_acquire_for(30s))
    throw ApiFailure(kUnavailable, "the API is busy with other reports");
  const auto give_back = [](std::counting_semaphore<>* held) { held->release(); };
  const std::unique_ptr<std::counting_semaphore<>, decltype(give_back)> place(&places);
  return run_own_command(std::move(words), call.is_awaited);
}

/// For a command that reads the record.
Words words_for_span(const ApiCall& call, const char* command) {
  const ApiSettings& settings = call.backend.settings;
  require_setting(settings.records, "records");
  Words words{command, "--key=" + settings.key.string()};
  for (const char* name : {"from", "to"}) {
    call.refuse_both("match", name);
    if (const auto date = call.date(name))
      words.push_back(fmt::format("--{}={}", name, utc_text(*date)));
  }
  if (call.date("to") && call.date("from") >= call.date("to"))
    throw ApiFailure(kBadRequest, "from must be before to");
  for (const char* name : {"match", "feed"}) {
    if (call.given.contains(name)) words.push_back(fmt::format("--{}={}", name, call.text(name)));
  }
  return words;
}

Words report_words(const ApiCall& call) {
  const std::vector<fs::path>& records = call.backend.settings.records;
  Words words = words_for_span(call, "report");
  words.insert(words.end(), records.begin(), records.end());
  if (const std::string site = site_in(call); !site.empty())
    words.push_back((call.token.role == TokenRole::kSite ? "--for-site=" : "--site=") + site);
  const std::string format = call.given.value("format", "json");
  if (format != "csv") words.push_back("--" + format.substr(0, format.find('-')));
  return words;
}

/// With one way to write each text, whatever escapes the file used.
std::string plain_text_of(const Document& plan) {
  std::ostringstream text;
  text << toml::json_formatter(plan.root());
  return text.str();
}

/// A plan could otherwise send any file of this machine to an output.
void refuse_new_secrets(const std::string& stored, const std::string& sent) {
  for (size_t at = 0; (at = sent.find("{file:", at)) != std::string::npos; ++at) {
    if (stored.find(sent.substr(at, sent.find('}', at) + 1 - at)) == std::string::npos)
      throw ApiFailure(
          kForbidden,
          "a plan that is sent here may name no {file:...} that the stored one does not");
  }
}

void refuse_to_undo_unseen(const ApiCall& call, const std::string& sent) {
  const ApiSettings& settings = call.backend.settings;
  if (call.flag("force") || call.flag("check") ||
      SeenPlans(settings.state_dir)
          .may_replace(call.token.name, contents_of(settings.plan), PlanCopy::read(sent))) {
    return;
  }
  throw ApiFailure(
      kRefused,
      "nothing was changed, since someone else has changed the plan, and this was not "
      "made from theirs. Edit the one that `plan` gives now, and keep its `made_from`; "
      "or to undo their change, add `force`");
}

SentPlan sent_plan(const ApiCall& call) {
  return {call.backend.settings.state_dir, call.backend.settings.plan};
}

/// Someone may also have run `lockstep apply` in the API's folder.
bool is_last_plan(const DecisionLog& log, const std::string& token, UtcTime version) {
  if (log.facts().get<PlanFact>(fact::kPlan).value_or(PlanFact{}).applied_at != version)
    return false;
  return std::ranges::any_of(log.entries(), [&](const SignedEntry& entry) {
    const Change change = unpack<Change>(entry.change).value_or(Change{});
    return change.summary.find(with_remark("", std::string(kTokenRemark) + token)) !=
               std::string::npos &&
           std::ranges::count(change.edits, fact::seen(version), &Edit::key) > 0;
  });
}

void review_sent_plan(const ApiCall& call, DeskRequest::Kind how) {
  sent_plan(call).review([&](const std::string& token, UtcTime version) {
    bool is_in_force = false;
    call.backend.log.read(
        how, [&](const DecisionLog& log) { is_in_force = is_last_plan(log, token, version); });
    return is_in_force;
  });
}

/// Beside the plan, where the list of admitted hosts and the secrets are.
fs::path write_draft(const ApiCall& call, const std::string& text) {
  const fs::path& plan = call.backend.settings.plan;
  fs::path draft = fs::path(plan).replace_extension(".draft.toml");
  const std::string name = failing_as(kBadRequest, [&] {
    Document sent(plan, text);
    refuse_new_secrets(plain_text_of(Document(plan)), plain_text_of(sent));
    return read_plan(sent).name;
  });
  refuse_to_undo_unseen(call, text);
  write_whole(draft, text, IfExists::kReplace);
  if (!call.flag("check"))
    sent_plan(call).note(call.token.name, text, plan.parent_path() / (name + ".admitted"));
  return draft;
}

HttpResponse apply_in_turn(const ApiCall& call) {
  const ApiSettings& settings = call.backend.settings;
  const std::string text = call.text("plan");
  if (!call.flag("check")) sent_plan(call).give_up();
  const fs::path file = text.empty() ? settings.plan : write_draft(call, text);
  Words words{"apply",
              file,
              "--json",
              "--key=" + settings.key.string(),
              fmt::format("--remark={}{}", kTokenRemark, call.token.name),
              "--caller=" + call.token.name};
  for (const char* flag : {"check", "force"}) {
    if (call.flag(flag)) words.push_back(fmt::format("--{}", flag));
  }
  if (call.flag("keep_grants")) words.emplace_back("--keep-grants");
  const CommandResult result = run_own_command(std::move(words), call.is_awaited);
  if (file != settings.plan) fs::remove(file);
  const Json standing = Json::parse(result.output, nullptr, false);
  if (!standing.is_object())
    throw ApiFailure(result.complaint.starts_with("nothing was changed") ? kRefused : kUnknown,
                     result.complaint);
  const bool is_applied = standing.value("applied", false);
  if (is_applied) sent_plan(call).store();
  if (result.code == 0 || call.flag("check")) return json_response(standing);
  Json failure = failure_json(is_applied ? kPartial : kRefused, result.complaint);
  failure["standing"] = standing;
  return json_response(failure, is_applied ? kPartial : kRefused);
}

}  // namespace

HttpResponse show_report(const ApiCall& call) {
  if (call.token.is_limited() && call.given.contains("match") && !call.given.contains("feed")) {
    require_match(call.token, call.backend.log.in_force()->decisions->facts(), call.text("match"));
  } else {
    require_feed(call.token, call.text("feed"));
  }
  CommandResult result = run_in_turn(call, report_words(call));
  if (result.code == 0) {
    const bool is_json = call.given.value("format", "json") == "json";
    return {200, is_json ? "application/json" : "text/csv; charset=utf-8",
            std::move(result.output)};
  }
  // The command's own words name other matches, and other sites' files.
  const bool sees_all = call.token.role != TokenRole::kSite && !call.token.is_limited();
  if (result.output.empty())
    throw ApiFailure(
        kNotFound, sees_all ? result.complaint : "the record holds no such report for this token");
  throw ApiFailure(kRefused, sees_all
                                 ? result.complaint
                                 : "the record has been edited, so a report would prove nothing");
}

HttpResponse show_statement(const ApiCall& call) {
  const ApiSettings& settings = call.backend.settings;
  require_feed(call.token, "");
  const std::string site = required_site_in(call);
  // A relay would sign with a key of its own, which no contract names.
  if (!settings.is_node_a_source)
    throw ApiFailure(ApiFailure::kNotConfigured, "the API's file names no source's file as node");
  Words words = words_for_span(call, "statement");
  words.insert(words.end(), {settings.node, "--bundle", "--site=" + site});
  for (const fs::path& record : settings.records) words.push_back("--record=" + record.string());
  CommandResult result = run_in_turn(call, std::move(words));
  if (result.code != 0) {
    throw ApiFailure(kNotFound, call.token.role != TokenRole::kSite
                                    ? result.complaint
                                    : "the record bears out no such statement for this token");
  }
  if (call.given.value("format", "json") == "json")
    result.output = Json::parse(result.output).at("json").get<std::string>();
  return {200, "application/json", std::move(result.output)};
}

HttpResponse examine_node(const char* command, const ApiCall& call) {
  require_setting(call.backend.settings.node, "node");
  const CommandResult result = run_in_turn(call, {command, call.backend.settings.node});
  return json_response({{"passed", result.code == 0}, {"text", result.output + result.complaint}});
}

HttpResponse show_plan(const ApiCall& call) {
  const ApiSettings& settings = call.backend.settings;
  require_setting(settings.plan, "plan");
  if (const std::unique_lock turn(call.backend.plan_turns, std::try_to_lock); turn)
    review_sent_plan(call, DeskRequest::Kind::kRead);
  return json_response(
      {{"plan",
        SeenPlans(settings.state_dir).copy_for(call.token.name, contents_of(settings.plan))}});
}

HttpResponse apply_plan(const ApiCall& call) {
  require_setting(call.backend.settings.plan, "plan");
  const std::unique_lock turn(call.backend.plan_turns, 20s);
  if (!turn)
    throw ApiFailure(kUnavailable,
                     "nothing was changed, since another plan is still being applied");
  review_sent_plan(call,
                   call.flag("check") ? DeskRequest::Kind::kRead : DeskRequest::Kind::kSettle);
  HttpResponse response;
  call.backend.log.change([&](const RemoteLog::Turn& held) {
    // Other calls may have gone first while this one waited for its turn.
    if (call.given.contains("after"))
      require_preconditions(call, call.backend.log.read(held, DeskRequest::Kind::kSettle));
    response = apply_in_turn(call);
  });
  return response;
}

}  // namespace lockstep::api

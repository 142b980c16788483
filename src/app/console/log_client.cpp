#include "app/console/log_client.h"

#include <fmt/format.h>

#include "app/config/applied_plan.h"
#include "app/console/visit.h"
#include "app/keys/key_file.h"
#include "core/control/already_so.h"
#include "core/control/past.h"
#include "core/control/switches.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// For which a command goes on trying while others come first.
constexpr Duration kContention = 20s;
/// An entry may be so much older than its date when it is proposed.
constexpr Duration kQuickDraft = 200ms;
/// A longer answer takes several round trips, so its date is old when it has come.
constexpr size_t kShortAnswer = 32'000;

bool is_long(const DeskAnswer& answer) {
  size_t bytes = 0;
  for (const SignedEntry& entry : answer.entries)
    bytes += entry.header.size() + entry.change.size();
  return bytes > kShortAnswer;
}

DeskAnswer abandoned() { return {.outcome = {Outcome::Kind::kRefused, "its caller has gone"}}; }

/// Why a renewal must not do without a vote, or nothing.
std::string objection_to_renewal(const DeskAnswer& survey, std::span<const std::string> lost) {
  const auto apart = survey.awaited | std::views::transform(&Keeper::name);
  const auto is_lost = [&](const std::string& name) { return std::ranges::count(lost, name) > 0; };
  if (std::ranges::all_of(apart, is_lost)) return {};
  return fmt::format(
      "that server does not hear {}, which may have confirmed changes that it lacks. If they "
      "run, give your commands to one of them. If they are lost for good, add `--lost {}`",
      fmt::join(apart, ", "), fmt::join(apart, ","));
}

}  // namespace

bool is_node_file(const std::string& where) { return where.ends_with(".toml"); }

bool names_a_node(const std::string& where) {
  return is_node_file(where) ||
         (where.find(':') != std::string::npos && where.find('/') == std::string::npos &&
          !std::filesystem::exists(where));
}

std::unique_ptr<ServerDesk> desk_at(const std::string& where, const Signer& signer) {
  if (is_node_file(where)) {
    const Config config = read_config(where);
    if (config.role() != Role::kEdge) return std::make_unique<LocalDesk>(config.state_dir);
    return std::make_unique<DeskVisit>(signer, read_running_config(where).join);
  }
  const std::optional<HostPort> place = HostPort::parse(where);
  if (!place) throw std::runtime_error(where + " is neither a node's file nor HOST:PORT");
  return std::make_unique<DeskVisit>(signer, std::vector{*place});
}

std::unique_ptr<ServerDesk> desk_at(const std::string& where, const std::string& key_file) {
  if (!key_file.empty()) {
    const Signer signer = load_signer(key_file);
    std::unique_ptr<ServerDesk> desk = desk_at(where, signer);
    if (std::holds_alternative<Authority>(signer)) {
      desk->mind_admitting_key(key_file, checker_for(signer).authority);
      desk->mind_signer(signer);
    } else {
      desk->mind_key(key_file, checker_for(signer).authority);
    }
    return desk;
  }
  if (names_a_node(where) && !is_node_file(where))
    throw std::runtime_error("to reach a server by its address, name a key with --key");
  const Config config = read_config(where);
  auto desk = std::make_unique<LocalDesk>(config.state_dir);
  // On one machine, the admitting key is beside the node's.
  const Credentials& own = config.credentials;
  desk->mind_admitting_key(
      config.key_file.parent_path() / (own.certificate.feed + ".admitting-key"), own.authority);
  desk->mind_key(config.key_file, own.authority);
  return desk;
}

std::string name_of(const Signer& signer) {
  const Credentials* key = std::get_if<Credentials>(&signer);
  return key != nullptr ? key->certificate.name : "the admitting key";
}

DeskAnswer LogClient::read_page(DeskRequest::Kind how) {
  DeskAnswer answer = desk_.ask({.kind = how, .have = log_.position(), .takes_pages = true});
  if (how == DeskRequest::Kind::kSettle) lacks_votes_ = answer.outcome.kind != Outcome::Kind::kDone;
  require_done(answer);
  told_date_ = answer.date;
  told_at_ = desk_.now();
  // A client that lives long can outlast a set that has begun again with empty disks.
  if (answer.head && *answer.head < log_.position())
    log_ = DecisionLog(ours_, rules_of_decisions());
  log_.merge(answer.entries);
  if (!answer.entries.empty() && log_.position() < answer.entries.back().position()) {
    throw std::runtime_error(
        "nothing was changed, since that server's log was not signed with this admitting key");
  }
  has_begun_log_ |= answer.has_begun_log;
  return answer;
}

DeskAnswer LogClient::read(DeskRequest::Kind how) {
  DeskAnswer answer;
  for (bool has_more = true; has_more;) {
    const Position before = log_.position();
    answer = read_page(how);
    has_more = log_.position() > before && answer.head > log_.position();
  }
  if (is_long(answer)) {
    const DeskAnswer again = desk_.ask({.kind = DeskRequest::Kind::kRead, .have = log_.position()});
    require_done(again);
    told_date_ = again.date;
    told_at_ = desk_.now();
  }
  date_ = present_date();
  least_latencies_ = answer.least_latencies;
  return answer;
}

DeskAnswer LogClient::propose(const DeskRequest& request, std::string summary) {
  DeskAnswer answer = desk_.ask(request);
  answer.summary = std::move(summary);
  const Position own = request.entry->position();
  if (answer.outcome.kind == Outcome::Kind::kDone) {
    // The first entry of a generation bears no votes.
    log_.merge(own.index == 1 ? std::vector{*request.entry} : answer.entries);
    answer.outcome.index = own.index;
    answer.has_begun_log |= std::exchange(has_begun_log_, false);
    if (!log_.contains(own))
      answer.outcome = {Outcome::Kind::kUnknown, "the server did not show the keepers' votes"};
  } else if (std::ranges::count(answer.entries, own, &SignedEntry::position) > 0) {
    answer.outcome.kind = Outcome::Kind::kUnknown;
  }
  return answer;
}

SignedEntry LogClient::sign_in_time(Change& change, const std::function<Change()>& draft,
                                    const Signer& signer) {
  const auto sign = [&](Change dated) {
    dated.date = date_;
    keep_past(log_.facts(), dated.edits, date_);
    dated.nonce = SecretSource(random_seed()).next_number();
    return log_.draft(dated, signer);
  };
  LocalTime began = desk_.now();
  change = draft();
  // An end is the date itself. Any other change can bear a later date than it was drafted for.
  const bool moves_end =
      std::ranges::any_of(
          change.edits,
          [](const Edit& edit) { return edit.value && edit.key.starts_with(fact::kEnd); }) &&
      std::ranges::count(change.edits, fact::kStamp, &Edit::key) == 0;
  if (!moves_end) {
    began = desk_.now();
    date_ = present_date();
  }
  SignedEntry entry = sign(change);
  const Duration took = desk_.now() - began;
  if (took <= kQuickDraft || std::ranges::none_of(change.edits, changes_table)) return entry;
  date_ = present_date() + took;
  if (moves_end) change = draft();
  return sign(change);
}

DeskAnswer LogClient::decide(const Signer& signer, const std::function<Change()>& draft,
                             const std::function<bool()>& is_awaited) {
  for (const LocalTime end = local_now() + kContention;;) {
    read(DeskRequest::Kind::kSettle);
    std::exception_ptr refusal;
    const auto draft_or_fence = [&] {
      try {
        return draft();
      } catch (const AlreadySo& already) {
        refusal = std::current_exception();
        return already.fence();
      }
    };
    Change change;
    SignedEntry entry = sign_in_time(change, draft_or_fence, signer);
    // A caller that is here now was here when the head was read, so its later commands follow this.
    if (!is_awaited()) return abandoned();
    DeskAnswer answer = propose({.kind = DeskRequest::Kind::kPropose, .entry = std::move(entry)},
                                refusal ? "" : change.summary);
    const bool is_done = answer.outcome.kind == Outcome::Kind::kDone;
    if (is_done && refusal) std::rethrow_exception(refusal);
    if (is_done && is_overdue(change, present_date())) {
      answer.outcome = {Outcome::Kind::kUnknown,
                        "it is in the log, but was confirmed only after that time"};
      answer.summary = "every site knew in time of " + answer.summary;
    }
    if (answer.outcome.kind != Outcome::Kind::kOvertaken || local_now() > end) return answer;
  }
}

DeskAnswer LogClient::renew(const Authority& key, const std::function<Change()>& draft,
                            std::span<const std::string> lost) {
  for (const LocalTime end = local_now() + kContention;;) {
    DeskAnswer answer = try_to_renew(key, draft, lost);
    if (answer.outcome.kind != Outcome::Kind::kOvertaken || local_now() > end) return answer;
  }
}

DeskAnswer LogClient::try_to_renew(const Authority& key, const std::function<Change()>& draft,
                                   std::span<const std::string> lost) {
  DeskAnswer survey = read(DeskRequest::Kind::kSurvey);
  if (survey.keepers.empty())
    throw std::runtime_error("nothing was changed: that server cannot write to its disk");
  if (const std::string objection = objection_to_renewal(survey, lost);
      !objection.empty() && log_.keepers().empty() && !lacks_votes_)
    return {.outcome = {Outcome::Kind::kRefused, objection}};
  // One neighbour's false claim must not use up the generations.
  const std::uint32_t own = log_.position().generation;
  const std::uint32_t generation = std::clamp(survey.generation, own, own + 1000) + 1;
  Change change = draft();
  change.summary +=
      fmt::format("{}generation {} of the log is kept by {}",
                  change.summary.empty() ? "" : ", and ", generation, names_of(survey.keepers));
  change.date = date_;
  keep_past(log_.facts(), change.edits, date_);
  change.nonce = SecretSource(random_seed()).next_number();
  change.candidacies = std::move(survey.candidacies);
  change.renews = log_.position();
  // Rights that were lost must not turn into every feed for everyone.
  if (survey.has_lost_rights && change.edits.empty())
    change.edits = edits_for_table({}, facts_of({}), {date_, name_of(key)});
  DeskRequest request{
      .kind = DeskRequest::Kind::kPropose,
      .entry = log_.draft_generation(generation, change, key, std::move(survey.keepers)),
      .is_forced = lacks_votes_,
      .made_from = log_.position()};
  DeskAnswer voted = propose(request, change.summary);
  if (request.is_forced || !voted.entries.empty() || voted.outcome.kind == Outcome::Kind::kDone ||
      voted.outcome.kind == Outcome::Kind::kOvertaken) {
    return voted;
  }
  // The first survey may have come too soon after a cut to show it.
  survey = desk_.ask({.kind = DeskRequest::Kind::kSurvey, .have = log_.position()});
  if (survey.outcome.kind != Outcome::Kind::kDone) return voted;
  voted.outcome.reason = objection_to_renewal(survey, lost);
  if (!voted.outcome.reason.empty()) return voted;
  request.is_forced = true;
  DeskAnswer forced = propose(request, change.summary);
  // A keeper may still hold its vote for the entry.
  if (forced.outcome.kind == Outcome::Kind::kRefused) forced.outcome.kind = voted.outcome.kind;
  return forced;
}

void require_done(const DeskAnswer& answer, std::string_view if_unknown) {
  if (answer.outcome.kind == Outcome::Kind::kDone) return;
  if (answer.outcome.kind != Outcome::Kind::kUnknown) {
    constexpr std::string_view kUnchanged = "nothing was changed";
    const std::string& why = answer.outcome.reason;
    throw std::runtime_error(why.starts_with(kUnchanged) ? why
                                                         : fmt::format("{}: {}", kUnchanged, why));
  }
  throw std::runtime_error(fmt::format(
      "it is unknown whether {}: {}.\nIt may yet take effect, but never over a later change. "
      "`lockstep controls` lists what is in force; {}",
      answer.summary.empty() ? "the change was made" : answer.summary, answer.outcome.reason,
      if_unknown));
}

std::string caveats_of(const DeskAnswer& answer) {
  std::string lines(answer.has_begun_log ? kHasBegunLog : "");
  if (answer.unaware.empty()) return lines;
  return lines + fmt::format(
                     "Not seen to have it: {}. A source that is cut off goes on as before, with "
                     "the sites that hear only it.\n",
                     names_of(answer.unaware));
}

void tell(const DeskAnswer& answer, std::string_view if_unknown) {
  require_done(answer, if_unknown);
  fmt::print("Done: {}.\n", answer.summary);
  if (answer.outcome.index > 0)
    fmt::print("It is entry {} of the log, and most of its keepers have stored it.\n",
               answer.outcome.index);
  fmt::print("{}", caveats_of(answer));
}

}  // namespace lockstep

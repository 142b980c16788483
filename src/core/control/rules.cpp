#include "core/control/rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/control/already_so.h"
#include "core/control/old_records.h"
#include "core/control/past.h"
#include "core/control/tickets.h"
#include "core/control/views.h"

namespace lockstep {
namespace {

using Context = LogRules::Context;

/// A source's controls are few and short, and every node must store them.
constexpr size_t kMostControlsOfAFeed = 2048;
constexpr size_t kLongestSourcesEdit = 512;
/// So many fit into that.
constexpr size_t kMostBreaks = 16;

void check_sources_edits(const Change& change, const Context& context) {
  const Certificate& author = *context.author;
  if (author.role != Role::kSource) {
    throw RefusedChange(
        fmt::format("only a source can sign a control, and {} is not one; run this beside a source",
                    author.name));
  }
  std::set<std::string, std::less<>> own;
  for (const Certificate& proof : change.feeds) {
    if (proof.name == author.name && proof.issued == author.issued && proof.role == Role::kSource &&
        proof.can_sign() && proof.is_signed_by(context.ours.authority)) {
      own.insert(proof.feed);
    }
  }
  const auto require_own = [&](std::string_view feed) {
    if (!own.contains(feed))
      throw RefusedChange(fmt::format("{} is no source of the feed {}", author.name, feed));
  };
  for (const Edit& edit : change.edits) {
    const std::string_view name = fact::word(edit.key, 1);
    const auto match = context.facts.get<MatchFact>(fact::key(fact::kMatch, name));
    if (edit.key.size() + edit.value.value_or(Bytes{}).size() > kLongestSourcesEdit)
      throw RefusedChange("a control is too long");
    if (edit.key.starts_with(fact::kControl)) {
      require_own(name);
      const auto held = context.facts.under(fact::key(fact::kControl, name, {}));
      if (edit.value && !context.facts.contains(edit.key) &&
          std::cmp_greater_equal(std::ranges::distance(held), kMostControlsOfAFeed)) {
        throw RefusedChange(fmt::format("a feed holds at most {} controls", kMostControlsOfAFeed));
      }
    } else if (match && edit.key == fact::key(fact::kEnd, name)) {
      std::ranges::for_each(match->feeds, require_own);
    } else {
      throw RefusedChange("only the admitting key or an operator's can change that");
    }
  }
}

LogRules::Effect effect_of_file(const FiledDocument& document, const Context& context) {
  const std::optional<FiledTable> table = document.file.read();
  if (!table || !document.file.is_genuine(context.ours)) {
    throw RefusedChange("it was not signed with the admitting key of the set " +
                        context.ours.certificate.feed);
  }
  FactMap wanted = table->facts();
  const bool has_seal = context.facts.contains(fact::kSeal);
  if (document.gives_only_seal) {
    if (has_seal || !wanted.contains(fact::kSeal))
      throw RefusedChange("it brings no secret that the set lacks");
    return {context.facts.edits_towards(wanted, fact::kSeal)};
  }
  const FileStanding standing = FileStanding::of(*table, context.facts);
  if (!document.is_forced) standing.refuse_if_unforeseen();
  if (standing.kind != FileStanding::Kind::kUnforeseen &&
      standing.kind != FileStanding::Kind::kSuccessor) {
    throw RefusedChange("this node holds rights that have replaced the file's");
  }
  if (document.keeps_past && has_seal && !wanted.contains(fact::kSeal))
    wanted.apply(wanted.edits_towards(context.facts, fact::kSeal));
  // The hosts keep the parts that they were last given.
  PlanFact plan = wanted.get<PlanFact>(fact::kPlan).value_or(PlanFact{});
  const PlanFact before = context.facts.get<PlanFact>(fact::kPlan).value_or(PlanFact{});
  plan.applied_at = std::max(plan.applied_at, before.applied_at);
  plan.planned_at = std::max(plan.planned_at, before.planned_at);
  wanted.set(std::string(fact::kPlan), plan);
  return {edits_for_table(context.facts, wanted, table->stamp, table->made_from), table->edition};
}

LogRules::Effect effect_of_old_records(std::span<const ControlRecord> records,
                                       const Context& context) {
  const auto is_genuine = [&](const ControlRecord& one) { return one.is_genuine(context.ours); };
  if (context.has_keepers || !std::ranges::all_of(records, is_genuine))
    throw RefusedChange("what was stored before the log can no longer be adopted");
  LogRules::Effect effect{edits_to_adopt(records, context.facts)};
  if (effect.edits.empty()) throw RefusedChange("the log has all of that already");
  if (std::ranges::count(effect.edits, fact::kStamp, &Edit::key) > 0)
    effect.edition = old_table_in(records).value_or(FiledTable{}).edition;
  return effect;
}

LogRules::Effect effect_of(const Change& change, const Context& context) {
  LogRules::Effect effect{change.edits};
  if (!change.document.empty()) {
    const std::optional<FiledDocument> document = unpack<FiledDocument>(change.document);
    if (!document || !change.edits.empty()) throw RefusedChange("its document cannot be read");
    effect = document->file.empty() ? effect_of_old_records(document->old_records, context)
                                    : effect_of_file(*document, context);
    if (document->keeps_past)
      keep_past(context.facts, effect.edits, change.date, Schedule::Waiting::kIsBarred);
  } else if (!change.edits.empty() && context.author != nullptr &&
             !is_operator(context.author->name)) {
    check_sources_edits(change, context);
  } else if (!context.has_keepers && change.candidacies.empty()) {
    throw RefusedChange("the log has no keepers yet");
  }
  if (!change.claims.empty())
    std::ranges::move(edits_for_claims(change.claims, context.facts),
                      std::back_inserter(effect.edits));
  if (!context.facts.contains(fact::kSalt))
    effect.edits.push_back({std::string(fact::kSalt), pack(change.nonce)});
  return effect;
}

}  // namespace

const LogRules& rules_of_decisions() {
  static constexpr LogRules kRules{
      effect_of, [](const FactMap& facts) { return Views(facts).root(); },
      [](const Edit& edit) { return changes_table(edit) || edit.key.starts_with(fact::kControl); }};
  return kRules;
}

std::vector<Edit> edits_for_part(const std::string& host, const std::vector<ControlRecord>& pages) {
  const bool is_by_operator = pages.front().issuer.has_value();
  std::vector<Edit> edits{{fact::part(host, is_by_operator), pack(pages)}};
  if (!is_by_operator) edits.push_back({fact::part(host, true)});
  return edits;
}

Change change_of_end(const FactMap& facts, const std::string& match, std::optional<Duration> more,
                     UtcTime date) {
  const std::vector<Rights::Match> matches = matches_in_force(facts);
  const auto found = std::ranges::find(matches, match, &Rights::Match::name);
  if (found == matches.end()) throw RefusedChange("the plan has no match named " + match);
  const Period& period = found->period;
  const UtcTime end = more ? period.until + *more : date;
  const std::string key = fact::key(fact::kEnd, match);
  if (more && found->waits_for_end() && date < period.until)
    throw RefusedChange(match + " has no end to move; it lasts until `lockstep end`");
  if (more && end <= date)
    throw RefusedChange(fmt::format("{} would still have ended, at {}", match, date_text(end)));
  if (!more && !period.contains(date))
    throw AlreadySo(fmt::format("{} is not on now, but{}", match, period_text(period)));
  Change change{.summary = fmt::format("the match {} ends at {}", match, date_text(end)),
                .date = date,
                .edits = {{key, pack(std::min(end, Period{}.until - 1ns))}}};
  if (date < period.until) return change;
  // Channels have left the match, and can all go back to it only once they have drawn it again.
  for (const std::string& feed : found->feeds) {
    std::vector<Period> breaks = breaks_in(facts, feed, match);
    if (breaks.size() >= kMostBreaks) breaks.erase(breaks.begin());
    breaks.push_back({period.until, date + Rights::Match::kLead});
    change.edits.push_back({fact::breaks(feed, match), pack(breaks)});
  }
  return change;
}

}  // namespace lockstep

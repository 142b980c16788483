#include "core/control/revision.h"

#include "core/control/desk.h"
#include "core/control/file_review.h"
#include "core/control/own_view.h"
#include "core/control/rules.h"

namespace lockstep {
namespace {

std::vector<KnownServer> servers_in_plan(const FactMap& facts) {
  std::vector<KnownServer> servers;
  for (const auto& [key, value] : facts.under(fact::kHost)) {
    const Role role = unpack<HostFact>(*value).value_or(HostFact{}).role;
    if (role != Role::kEdge) servers.push_back({role, std::string(fact::word(key, 2))});
  }
  return servers;
}

std::shared_ptr<const OwnRightsFile> read_own_file(const RightsFile& file) {
  OwnRightsFile own{file, file.read()};
  const FactMap facts = own.table ? own.table->facts() : FactMap{};
  own.has_seal = facts.contains(fact::kSeal);
  own.servers = servers_in_plan(facts);
  return std::make_shared<OwnRightsFile>(std::move(own));
}

/// Leaves of a former generation's entries those that `first`, of the new one, was made without.
void strike_renewed(std::vector<SignedEntry>& former, const SignedEntry& first) {
  const std::optional<Position> head = unpack<Change>(first.change).value_or(Change{}).renews;
  std::erase_if(former,
                [&](const SignedEntry& entry) { return !head || entry.position() <= *head; });
}

/// A file's standing depends on no other facts than those of the table.
bool has_same_table(const DecisionLog& log, const DecisionLog& before) {
  if (!log.contains(before.position())) return false;
  return std::ranges::none_of(std::array{fact::kStamp, fact::kTable, fact::kEnd}, [&](auto prefix) {
    return !before.facts().edits_towards(log.facts(), prefix).empty();
  });
}

void review_file(Revision& revision) {
  const DecisionLog& log = revision.log;
  const std::optional<FiledTable>& table = revision.filed->table;
  revision.standing = std::make_shared<FileStanding>(
      table ? standing_of_proposal(*table, log.facts(), log.entries())
            : FileStanding{FileStanding::Kind::kNothingNew});
}

/// Returns whether the log has taken it.
bool adopt(DecisionLog& log, const Revision::Adopter& adopter, const auto& draft) {
  try {
    Change change = draft();
    change.date = adopter.date;
    change.nonce = SecretSource(keyed_digest(adopter.seed, log.position().hash)).next_number();
    const SignedEntry entry = log.draft(change, adopter.key);
    return objection_to_author(entry, log, adopter.revocations, adopter.date).empty() &&
           log.merge({&entry, 1}).added > 0;
  } catch (const RefusedChange&) {
    // The log has it already.
    return false;
  }
}

}  // namespace

bool Revision::has_news_in_file() const {
  return standing->kind == FileStanding::Kind::kSuccessor ||
         (filed->has_seal && !log.facts().contains(fact::kSeal));
}

Change Revision::change_by_file() const {
  if (standing->kind == FileStanding::Kind::kSuccessor)
    return change_of_file(log, filed->file, false);
  // The edges' files are sealed with it, whatever becomes of the rights beside it.
  return {.summary = "the plan's secret for sealed feeds is taken",
          .document = pack(FiledDocument{.file = filed->file, .gives_only_seal = true})};
}

Revision Revision::with(const News& news, const std::optional<Adopter>& adopter) const {
  Revision next = *this;
  DecisionLog::Merged merged = news.stored.empty()
                                   ? next.log.merge(news.entries)
                                   : StoredLog::read(news.stored).merge_into(next.log);
  if (next.log.position().generation != log.position().generation)
    strike_renewed(merged.lost, next.log.entries().front());
  next.lost = std::make_shared<std::vector<SignedEntry>>(std::move(merged.lost));
  if (news.file) next.filed = read_own_file(*news.file);

  // The documents come at once, so that no node obeys a fork that lacks them.
  const bool adopts = adopter && next.log.keepers().empty();
  if (adopts && !adopter->old_records.empty()) {
    adopt(next.log, *adopter, [&] {
      return Change{.summary = "what was stored before the log is adopted",
                    .document = pack(FiledDocument{.old_records = adopter->old_records})};
    });
  }
  if (news.file || !has_same_table(next.log, log)) review_file(next);
  if (adopts && next.has_news_in_file() &&
      adopt(next.log, *adopter, [&] { return next.change_by_file(); })) {
    review_file(next);
  }

  if (next.log.position() == log.position()) return next;
  next.decisions =
      std::make_shared<Decisions>(next.log.position(), next.log.facts(), decisions.get());
  if (next.decisions->table() != decisions->table())
    next.planned_servers = servers_in_plan(next.log.facts());
  if (keeps_history) {
    const auto& traces = next.log.traces();
    next.history = std::make_shared<DecisionHistory>(
        next.decisions, std::vector(traces.begin(), traces.end()), history);
  }
  return next;
}

}  // namespace lockstep

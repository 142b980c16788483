#include "core/log/log.h"

#include <algorithm>

#include "core/base/ensure.h"

namespace lockstep {
namespace {

void require(bool holds, const char* otherwise) {
  if (!holds) throw RefusedChange(otherwise);
}

bool is_a_person(const Certificate* author) {
  return author == nullptr || is_operator(author->name);
}

size_t size_of(const SignedEntry& entry) { return entry.header.size() + entry.change.size(); }

}  // namespace

std::span<const SignedEntry> first_entries(std::span<const SignedEntry> entries, size_t bytes) {
  size_t count = 0;
  for (size_t before = 0; count < entries.size() && before < bytes; ++count)
    before += size_of(entries[count]);
  return entries.first(count);
}

bool DecisionLog::contains(const Position& position) const {
  return position.index == 0 || (position.index <= entries_.size() &&
                                 entries_[position.index - 1].hash() == position.hash);
}

bool DecisionLog::is_renewed_by(const SignedEntry& entry) const {
  const Position place = entry.position();
  return !entries_.empty() && !entry.author && place.index == 1 &&
         place.generation > position_.generation && entry.is_certified({}, ours_);
}

std::span<const SignedEntry> DecisionLog::entries_after(const Position& position) const {
  return std::span(entries_).subspan(contains(position) ? position.index : 0);
}

std::vector<SignedEntry> DecisionLog::proof_of_head() const {
  std::vector<SignedEntry> proof;
  for (const size_t place : charters_) {
    if (place + 1 < entries_.size()) proof.push_back(entries_[place].as_proof());
  }
  if (!entries_.empty()) proof.push_back(entries_.back().as_proof());
  return proof;
}

void DecisionLog::check_keepers(const Change& change, const Certificate* author,
                                const EntryHeader& header) const {
  const std::vector<Keeper>& next = header.keepers;
  if (next == keepers_) return;
  require(next.size() == 1 || next.size() == 3, "a log has one keeper or three");
  size_t staying = 0;
  for (const Keeper& keeper : next) {
    require(std::ranges::count(next, keeper.name, &Keeper::name) == 1, "a server has one vote");
    const bool stays = std::ranges::count(keepers_, keeper) > 0;
    staying += stays ? 1 : 0;
    const auto is_its_own = [&](const Candidacy& candidacy) {
      return candidacy.keeper(keeper.address) == keeper && candidacy.is_genuine(ours_.authority);
    };
    const bool is_away = header.is_unvoted && !keeper.has_key() && &keeper - next.data() == 2;
    require(stays || is_away || std::ranges::any_of(change.candidacies, is_its_own),
            "a keeper's voting key is not its own");
  }
  if (is_a_person(author) || header.is_unvoted) return;
  const bool is_sources_alone =
      next.size() == 1 && author->role == Role::kSource && next.front().name == author->name;
  require(is_sources_alone || staying >= majority_of(keepers_.size()),
          "a server may replace only one keeper at a time");
}

DecisionLog::Step DecisionLog::step_for(const Change& change, const Certificate* author,
                                        const EntryHeader& header) const {
  check_keepers(change, author, header);
  LogRules::Effect effect = rules_->effect_of(change, {ours_, *facts_, author, !keepers_.empty()});
  const bool begins_generation = entries_.empty() && author == nullptr;
  // What has no votes confirms nothing, so it holds only what was signed beforehand.
  require(!header.is_unvoted || begins_generation ||
              (change.edits.empty() && change.claims.empty() &&
               (change.document.empty() || header.keepers.empty())),
          "a change needs the keepers' votes");
  Position place = position_;
  if (begins_generation) place.generation = header.place.generation;
  place.has_keepers = !header.keepers.empty();
  if (is_a_person(author) || effect.edition)
    place.edition = std::max(place.edition + 1, effect.edition.value_or(0));
  if (header.keepers == keepers_) ++place.decisions;
  ++place.index;
  ensure(effect.edits.size() >= change.edits.size() &&
             std::equal(change.edits.begin(), change.edits.end(), effect.edits.begin()),
         "an effect begins with its change's own edits");
  return {place,       std::move(effect.edits), change.edits.size(),
          change.date, change.renews,           change.candidacies};
}

DecisionLog::Step DecisionLog::checked_step(const SignedEntry& entry) const {
  const EntryHeader header = entry.read_header();
  require(header.place.hash == position_.hash, "it was made for another place in the log");
  require(entries_.size() < kMostEntries && bytes_ + size_of(entry) <= kMostBytes,
          "the log is full; `lockstep keepers --renew` begins a new one with all that is in force");
  const std::optional<Change> change = unpack<Change>(entry.change);
  require(change && digest_of(entry.change) == header.change &&
              entry.has_genuine_author(ours_.authority),
          "it was not signed with a key of this set");
  if (is_sound(entry)) return sound_->step;
  Step step = step_for(*change, entry.author ? &*entry.author : nullptr, header);
  require(step.place == header.place, "it was made for another place in the log");
  return step;
}

Digest DecisionLog::views_after(std::span<const Edit> edits) const {
  FactMap after = *facts_;
  after.apply(edits);
  return rules_->root_of_views(after);
}

void DecisionLog::check_proposal(const SignedEntry& entry) const {
  if (is_renewed_by(entry)) return DecisionLog(ours_, *rules_).check_proposal(entry);
  Step step = checked_step(entry);
  if (is_sound(entry)) return;
  require(views_after(step.edits) == entry.read_header().views,
          "it misstates what the edges are to be told");
  sound_ = std::make_shared<Sound>(Sound{entry.header, entry.author, std::move(step)});
}

SignedEntry DecisionLog::complete(EntryHeader header, const Change& change,
                                  const Signer& signer) const {
  const Credentials* key = std::get_if<Credentials>(&signer);
  const Certificate author = key != nullptr ? signing_credentials(*key).certificate : Certificate{};
  Step step = step_for(change, key != nullptr ? &author : nullptr, header);
  SignedEntry entry{.change = pack(change)};
  header.place = step.place;
  header.change = digest_of(entry.change);
  header.views = views_after(step.edits);
  entry.header = pack(header);
  entry.sign(signer);
  sound_ = std::make_shared<Sound>(Sound{entry.header, entry.author, std::move(step)});
  return entry;
}

SignedEntry DecisionLog::draft(const Change& change, const Signer& signer,
                               std::optional<Reconfiguration> reconfiguration) const {
  if (!reconfiguration) reconfiguration = {keepers_, keepers_.empty()};
  return complete({.keepers = std::move(reconfiguration->keepers),
                   .is_unvoted = reconfiguration->is_unvoted,
                   .revocations = std::move(reconfiguration->revocations)},
                  change, signer);
}

SignedEntry DecisionLog::draft_generation(std::uint32_t generation, Change change,
                                          const Authority& key, std::vector<Keeper> keepers) const {
  FactMap all = *facts_;
  all.apply(change.edits);
  change.edits = FactMap{}.edits_towards(all);
  return DecisionLog(ours_, *rules_)
      .complete({.place = {generation}, .keepers = std::move(keepers), .is_unvoted = true}, change,
                key);
}

FactMap& DecisionLog::own_facts() {
  const auto own = std::make_shared<FactMap>(*facts_);
  facts_ = own;
  return *own;
}

void DecisionLog::add(const SignedEntry& entry, const Step& step, FactMap& facts) {
  const auto implied = std::span(step.edits).subspan(step.own_edits);
  EntryTrace trace{.position = entry.position(),
                   .date = step.date,
                   .renews = step.renews,
                   .implied = {{implied.begin(), implied.end()}},
                   .candidacies = step.candidacies};
  for (const Edit& edit : step.edits) {
    if (rules_->is_traced(edit)) trace.undoing.push_back(facts.edit_to_keep(edit.key));
  }
  facts.apply(step.edits);
  EntryHeader header = entry.read_header();
  // Entries from before there were keepers prove nothing about later ones.
  if (keepers_.empty()) charters_.clear();
  if (header.is_unvoted || header.keepers != keepers_) charters_.push_back(entries_.size());
  keepers_ = std::move(header.keepers);
  ensure(trace.position > position_, "each entry raises the log's position");
  position_ = trace.position;
  bytes_ += size_of(entry);
  entries_.push_back(entry);
  traces_.push_back(std::make_shared<EntryTrace>(std::move(trace)));
}

size_t DecisionLog::append(std::span<const SignedEntry> entries) {
  size_t taken = 0;
  FactMap& facts = own_facts();
  for (const SignedEntry& entry : entries) {
    if (!entry.is_certified(keepers_, ours_)) break;
    try {
      add(entry, checked_step(entry), facts);
    } catch (const RefusedChange&) {
      break;
    }
    ++taken;
  }
  return taken;
}

void DecisionLog::resume(std::span<const SignedEntry> entries,
                         std::span<const ImpliedEdits> implied) {
  FactMap& facts = own_facts();
  for (size_t place = 0; place < std::min(entries.size(), implied.size()); ++place) {
    const SignedEntry& entry = entries[place];
    std::optional<Change> change = unpack<Change>(entry.change);
    if (!change || entry.read_header().place.hash != position_.hash) return;
    const size_t own_edits = change->edits.size();
    std::ranges::copy(implied[place].edits, std::back_inserter(change->edits));
    add(entry,
        {.edits = std::move(change->edits),
         .own_edits = own_edits,
         .date = change->date,
         .renews = change->renews,
         .candidacies = std::move(change->candidacies)},
        facts);
  }
}

std::vector<ImpliedEdits> DecisionLog::implied_edits() const {
  std::vector<ImpliedEdits> all;
  all.reserve(traces_.size());
  for (const auto& trace : traces_) all.push_back(trace->implied);
  return all;
}

bool DecisionLog::loses_to(const DecisionLog& rival) const {
  const auto has_strayed = [](const DecisionLog& lone, const DecisionLog& from) {
    const auto names_it = [&](size_t place) {
      return std::ranges::count(from.entries_[place].read_header().keepers,
                                lone.keepers_.front().name, &Keeper::name) > 0;
    };
    // One that has replaced revoked keepers confirms changes without them.
    const auto ousts_them = [&](size_t place) {
      const SignedEntry& entry = lone.entries_[place];
      return entry.read_header().revocations.size() > 1 && !from.contains(entry.position());
    };
    return lone.keepers_.size() == 1 && lone.position_.generation == from.position_.generation &&
           std::ranges::none_of(lone.charters_, ousts_them) &&
           std::ranges::any_of(from.charters_, names_it);
  };
  const bool is_stray = has_strayed(*this, rival);
  if (is_stray != has_strayed(rival, *this)) return is_stray;
  // A log that ends with its first bootstrap has confirmed nothing, so no server need insist on it.
  const auto has_only_begun = [](const DecisionLog& log) {
    return log.charters_.front() + 1 == log.entries_.size() && log.position_.generation == 0;
  };
  if (is_stray && keepers_.front().name == rival.keepers_.front().name) {
    const bool is_ahead = position_ > rival.position_;
    return has_only_begun(is_ahead ? rival : *this) ? !is_ahead : is_kept_here_alone();
  }
  return rival.position_ > position_;
}

DecisionLog::Merged DecisionLog::merge(std::span<const SignedEntry> entries) {
  // A lone keeper's branch may lose to a lower one, whichever of the two a server has first.
  if (entries.empty() || (entries.back().position() <= position_ && keepers_.size() != 1))
    return {};
  while (!entries.empty() && contains(entries.front().position())) entries = entries.subspan(1);
  if (entries.empty()) return {};
  Position parent = entries.front().read_header().place;
  --parent.index;
  if (!contains(parent)) return {};
  if (parent.index == entries_.size()) return {append(entries)};

  DecisionLog rival(ours_, *rules_);
  rival.resume(std::span(entries_).first(parent.index), implied_edits());
  Merged merged{rival.append(entries)};
  if (merged.added == 0 || !loses_to(rival)) return {};
  merged.lost.assign(entries_.begin() + static_cast<std::ptrdiff_t>(parent.index), entries_.end());
  *this = std::move(rival);
  return merged;
}

}  // namespace lockstep

#pragma once

// The log of decisions: a chain of entries, each of which bears its parent's hash, its author's
// signature and the votes of a majority of the keepers. No date takes part in its order or in an
// entry's validity, and the facts are a pure function of it. Whether an author's key is revoked or
// expired is judged once, by the keepers as they vote.
//
// A parent has one child, unless a keeper comes back with an old disk or the keepers are replaced
// without a vote. The higher Position then wins everywhere, and merge() says what was lost.
// The exception is a keeper that is alone. It goes on while the other server is away, but confirms
// nothing then, so a branch that another server holds wins over its own.

#include <stdexcept>

#include "core/log/entry.h"
#include "core/log/shared_list.h"

namespace lockstep {

/// An entry or a change that may not follow the log. The message is for the operator.
struct RefusedChange : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// What the facts mean. Both functions are pure.
struct LogRules {
  struct Context {
    const Credentials& ours;
    const FactMap& facts;
    /// Null for the admitting key.
    const Certificate* author;
    bool has_keepers;
  };
  struct Effect {
    /// They begin with the Change's own.
    std::vector<Edit> edits;
    /// For a document that an operator has signed: the edition that the log has at least reached.
    std::optional<std::uint64_t> edition;
  };

  /// Throws RefusedChange if the author may not make that change.
  Effect (*effect_of)(const Change& change, const Context& context);
  Digest (*root_of_views)(const FactMap& facts);
  /// Whether a EntryTrace is to keep what the edit replaces.
  bool (*is_traced)(const Edit& edit) = [](const Edit&) { return false; };
};

/// The edits that the LogRules have added to a Change's own.
struct ImpliedEdits {
  std::vector<Edit> edits;

  static auto fields(auto& self) { return std::tie(self.edits); }
};

/// What it takes to go back over an entry, or to take it again without working it out.
struct EntryTrace {
  Position position;
  /// As in its Change.
  UtcTime date{};
  std::optional<Position> renews;
  std::vector<Edit> undoing;
  ImpliedEdits implied;
  /// As in its Change.
  std::vector<Candidacy> candidacies;
};

/// It costs little to copy, and a copy may go to another thread.
class DecisionLog {
 public:
  /// A change that would pass either is refused. A new generation starts from one entry again.
  static constexpr size_t kMostEntries = 50'000;
  static constexpr size_t kMostBytes = 96'000'000;

  /// `ours` is any key of the set. Only its public parts are kept.
  DecisionLog(const Credentials& ours, const LogRules& rules)
      : ours_{ours.authority, ours.certificate}, rules_(&rules) {}

  [[nodiscard]] const PublicKey& authority() const { return ours_.authority; }
  [[nodiscard]] const Position& position() const { return position_; }
  [[nodiscard]] const std::vector<Keeper>& keepers() const { return keepers_; }
  [[nodiscard]] const FactMap& facts() const { return *facts_; }
  [[nodiscard]] const SharedList<SignedEntry>& entries() const { return entries_; }
  /// One for each entry.
  [[nodiscard]] const SharedList<std::shared_ptr<const EntryTrace>>& traces() const {
    return traces_;
  }
  [[nodiscard]] bool is_kept_here_alone() const {
    return keepers_.size() == 1 && keepers_.front().name == ours_.certificate.name;
  }
  /// That of the first entry that names keepers, or an empty one.
  [[nodiscard]] Position first_with_keepers() const {
    return keepers_.empty() ? Position{} : traces_[charters_.front()]->position;
  }
  [[nodiscard]] bool contains(const Position& position) const;
  /// Whether a log that is at `other` is ahead. A lone keeper's bootstraps do not count: they
  /// change nothing, and the next can be made without them.
  [[nodiscard]] bool lacks_changes_of(const Position& other) const {
    return other.rank() > position_.rank() ||
           (keepers_.size() != 1 && other > position_ && other.index > position_.index);
  }
  /// Whether the entry is the first of a later generation.
  [[nodiscard]] bool is_renewed_by(const SignedEntry& entry) const;
  /// What a log that is at `position` lacks: the rest, or all if it is not on this chain.
  [[nodiscard]] std::span<const SignedEntry> entries_after(const Position& position) const;
  /// The first entry, each that changes the keepers or has no votes, and the last, as proofs. Each
  /// is certified by the keepers of the one before.
  [[nodiscard]] std::vector<SignedEntry> proof_of_head() const;

  struct Reconfiguration {
    std::vector<Keeper> keepers;
    bool is_unvoted = false;
    std::vector<ControlRecord> revocations;
  };
  /// The next entry, signed but without votes. Throws RefusedChange.
  [[nodiscard]] SignedEntry draft(const Change& change, const Signer& signer,
                                  std::optional<Reconfiguration> reconfiguration = {}) const;
  /// The first entry of a new log, with these facts and `change`'s edits. It needs no vote.
  [[nodiscard]] SignedEntry draft_generation(std::uint32_t generation, Change change,
                                             const Authority& key,
                                             std::vector<Keeper> keepers) const;
  /// What a keeper asks before it votes. Throws RefusedChange unless only votes are lacking.
  void check_proposal(const SignedEntry& entry) const;

  struct Merged {
    /// How many entries at the end are new.
    size_t added = 0;
    /// This log's own, if a fork has won.
    std::vector<SignedEntry> lost;
  };
  /// Takes consecutive entries from anyone, as far as they are valid and their branch wins.
  Merged merge(std::span<const SignedEntry> entries);
  /// Fills an empty log with what a log of this set has taken before, and checks no signature or
  /// rule again. `implied` is from the traces.
  void resume(std::span<const SignedEntry> entries, std::span<const ImpliedEdits> implied);
  [[nodiscard]] std::vector<ImpliedEdits> implied_edits() const;

 private:
  struct Step {
    Position place;
    std::vector<Edit> edits;
    /// How many of them are the Change's own.
    size_t own_edits = 0;
    UtcTime date{};
    std::optional<Position> renews;
    std::vector<Candidacy> candidacies;
  };
  /// An entry whose views were found right.
  struct Sound {
    Bytes header;
    std::optional<Certificate> author;
    Step step;
  };

  /// Each throws RefusedChange.
  [[nodiscard]] Step step_for(const Change& change, const Certificate* author,
                              const EntryHeader& header) const;
  [[nodiscard]] Step checked_step(const SignedEntry& entry) const;
  void check_keepers(const Change& change, const Certificate* author,
                     const EntryHeader& header) const;
  [[nodiscard]] SignedEntry complete(EntryHeader header, const Change& change,
                                     const Signer& signer) const;

  [[nodiscard]] Digest views_after(std::span<const Edit> edits) const;
  [[nodiscard]] bool loses_to(const DecisionLog& rival) const;
  [[nodiscard]] bool is_sound(const SignedEntry& entry) const {
    return sound_ && sound_->header == entry.header && sound_->author == entry.author;
  }
  /// Gives this log facts that no copy shares, and returns them.
  FactMap& own_facts();
  void add(const SignedEntry& entry, const Step& step, FactMap& facts);
  /// Returns how many it took.
  size_t append(std::span<const SignedEntry> entries);

  Credentials ours_;
  const LogRules* rules_;
  SharedList<SignedEntry> entries_;
  SharedList<std::shared_ptr<const EntryTrace>> traces_;
  /// The places in `entries_` of those that proof_of_head() begins with.
  std::vector<size_t> charters_;
  size_t bytes_ = 0;
  Position position_;
  std::vector<Keeper> keepers_;
  std::shared_ptr<const FactMap> facts_ = std::make_shared<FactMap>();
  /// The last. It is costly, and one entry is drafted, voted on and then taken.
  mutable std::shared_ptr<const Sound> sound_;
};

/// Those that begin within the first so many bytes.
std::span<const SignedEntry> first_entries(std::span<const SignedEntry> entries, size_t bytes);

}  // namespace lockstep

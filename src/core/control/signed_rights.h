#pragma once

// A table of rights as it is signed: in pages, and with what its maker knew.
//
// Any node may be behind, so a table replaces only those that it was made from, whatever its date.
// Tables that were made without knowing of each other all stand, and hold together: what one of
// them has added holds, and what one has taken out does not. For that, each says since which table
// each of its statements has stood, as an observed-remove set does. Where one adds what another has
// taken out meanwhile, the withdrawal wins, unless its command has failed and the other is a
// command that has not. A plan's statements are no commands: most are new only in their wording.
// A withdrawal also wins over what gives the same right by other names; see denials.h.

#include "core/control/statement.h"

namespace lockstep {

/// The tables that one was made from, directly or not.
struct Lineage {
  /// Their versions, oldest first.
  std::vector<UtcTime> replaces;
  /// It also takes the place of all tables before this.
  UtcTime covers_before{};

  [[nodiscard]] bool covers(UtcTime version) const {
    return version < covers_before || lists(version);
  }
  /// Version zero is the set's state before any table, from which all descend.
  [[nodiscard]] bool lists(UtcTime version) const {
    return version == UtcTime{} || std::ranges::binary_search(replaces, version);
  }
};

struct SignedRights {
  /// Of the latest, if several hold together.
  UtcTime version{};
  Rights rights;
  Lineage lineage;
  /// Since which table each statement has stood: each site's hosts, the holders, the clocks.
  std::vector<UtcTime> stated_at;
  /// The latest ones of this table and its lineage, oldest first.
  std::vector<Removal> removals;
  /// Likewise the versions of the tables whose commands failed, since no source confirmed them.
  std::vector<UtcTime> unconfirmed;
  /// Likewise those of the commands that have named something to add.
  std::vector<UtcTime> commanded;
  /// As Rights::applied_at, of the last plan that the admitting key itself applied.
  UtcTime owner_applied_at{};
  /// Release 0.1.0 signed it, whose tables name no predecessor.
  bool is_of_first_release = false;

  /// The whole tables in `records` that no other replaces, the latest first. It checks no
  /// signature.
  static std::vector<SignedRights> standing(std::span<const ControlRecord> records);
  /// What those say together. Nothing if there is none.
  static std::optional<SignedRights> together(std::span<const ControlRecord> records);

  [[nodiscard]] bool is_or_covers(UtcTime other) const {
    return other == version || lineage.covers(other);
  }
  /// Whether its maker knew of that table.
  [[nodiscard]] bool is_or_lists(UtcTime other) const {
    return other == version || lineage.lists(other);
  }
};

/// In place of `pages`, which were made from `previous`, while no source has confirmed them. It
/// says the same, but yields to any confirmed command that crosses it.
std::vector<ControlRecord> sign_as_trial(std::span<const ControlRecord> previous,
                                         std::span<const ControlRecord> pages,
                                         const Signer& signer);
/// In place of `meant`, which says what the table of version `trial` did and is later than all in
/// `held`. It says what they say together, and replaces them.
std::vector<ControlRecord> sign_as_confirmed(std::span<const ControlRecord> held,
                                             std::span<const ControlRecord> meant, UtcTime trial,
                                             const Signer& signer);
/// Like a trial, but as the successor of `pages` that have been issued.
std::vector<ControlRecord> sign_as_unconfirmed(std::span<const ControlRecord> previous,
                                               std::span<const ControlRecord> pages,
                                               const Signer& signer);

/// Whether `in_force` has all that the table in `pages` adds, and none of what its command
/// withdrew.
bool has_taken_effect(std::span<const ControlRecord> pages, const Rights::Named& named,
                      const Rights& in_force);

/// A file may carry the record by which its table overrules all earlier ones. That is issued only
/// when it is meant, so this is the file without it.
std::vector<ControlRecord> without_overruling(std::vector<ControlRecord> records);

}  // namespace lockstep

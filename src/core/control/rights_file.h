#pragma once

// A rights file is a whole table that was signed away from the running set. It is only a proposal:
// a server hands it to the log, which takes it once, and only if it was made from the table in
// force or changes none of it. So a file that turns up late undoes nothing.

#include "core/control/fact_keys.h"

namespace lockstep {

/// A relay or source that was admitted by hand.
struct AdmittedServer {
  Role role = Role::kRelay;
  std::string name;

  auto operator<=>(const AdmittedServer&) const = default;
  static auto fields(auto& self) { return std::tie(self.role, self.name); }
};

/// What a rights file says.
struct FiledTable {
  TableStamp stamp;
  /// The serials of the latest tables that it was made from, directly or not, oldest first.
  std::vector<UtcTime> made_from;
  /// One more than that of the file before it.
  std::uint64_t edition = 1;
  /// The facts under table/.
  std::vector<Edit> content;

  [[nodiscard]] FactMap facts() const;
  [[nodiscard]] Rights rights() const { return table_in(facts()).value_or(Rights{}); }
  [[nodiscard]] bool is_or_follows(UtcTime serial) const {
    return serial == stamp.serial || std::ranges::count(made_from, serial) > 0;
  }
  [[nodiscard]] bool succeeds(const TableStamp& held) const {
    return is_or_follows(held.serial) ||
           (held.is_from_before_log && held.serial < stamp.covers_before);
  }
  static auto fields(auto& self) {
    return std::tie(self.stamp, self.made_from, self.edition, self.content);
  }
};

struct RightsFile {
  /// A FiledTable, as it was signed.
  Bytes table;
  /// The operator who signed it. Nothing for the admitting key.
  std::optional<Certificate> author;
  Signature signature{};
  /// In place of all those, in a file from before the log.
  std::vector<ControlRecord> old_pages;

  /// `previous` is what it was made from. The serial is `date`, unless theirs is as late.
  static RightsFile sign(const Rights& rights, const Signer& signer, UtcTime date,
                         std::span<const FiledTable> previous = {});

  [[nodiscard]] bool empty() const { return table.empty() && old_pages.empty(); }
  /// Nothing if it is empty or damaged. It checks no signature.
  [[nodiscard]] std::optional<FiledTable> read() const;
  /// What read() gives, as a list for sign().
  [[nodiscard]] std::vector<FiledTable> as_previous() const;
  [[nodiscard]] bool is_genuine(const Credentials& ours) const;
  /// The operator who signed it, in either format.
  [[nodiscard]] const std::optional<Certificate>& signer() const {
    return old_pages.empty() ? author : old_pages.front().issuer;
  }

  bool operator==(const RightsFile&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.table, self.author, self.signature, self.old_pages);
  }
};

/// A serial that is `date`, or later than all of those in `previous`.
UtcTime serial_after(std::span<const FiledTable> previous, UtcTime date);

/// How a file stands towards the table in force.
struct FileStanding {
  enum class Kind : std::uint8_t {
    /// It is in force, or the table in force was made from it.
    kNothingNew,
    /// It was made from the table in force, or changes no right, or there is no table.
    kSuccessor,
    /// Its maker did not know of the table in force, and cannot have meant what it would change.
    kUnforeseen,
    /// A later run of the plan has replaced it.
    kOvertaken,
  };

  Kind kind = Kind::kSuccessor;
  /// For the last two, how it differs.
  std::string changes;

  static FileStanding of(const FiledTable& file, const FactMap& in_force);
  /// Throws RefusedChange.
  void refuse_if_unforeseen() const;
};

}  // namespace lockstep

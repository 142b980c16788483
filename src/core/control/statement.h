#pragma once

// A table of rights, taken apart into the pieces by which tables that have crossed are merged.

#include "core/control/rights.h"

namespace lockstep {

/// The least that an edit can add or take out.
struct Statement {
  enum class Kind : std::uint8_t { kHostOfSite, kGrant, kTrustedClock };

  Kind kind = Kind::kGrant;
  /// The site, feed or region.
  std::string group;
  /// The host or holder. A site also has an empty one, so that it outlasts its last host.
  std::string member;
  Period period;

  auto operator<=>(const Statement&) const = default;
};

/// Each site's hosts, then the holders, then the clocks.
std::vector<Statement> statements_of(const Rights& table);
/// `statement` is new to `table`.
void add(Rights& table, const Statement& statement);

/// The hashes of all the edges that a holder may stand for in either table.
std::set<std::uint32_t> edges_named(std::uint32_t holder, const Rights& one, const Rights& other);

/// A holder or host that a table has taken out of a feed, site or region.
struct Removal {
  UtcTime version{};
  Statement::Kind kind = Statement::Kind::kGrant;
  /// Hashes of the two names. Zero stands for any.
  std::uint32_t group = 0;
  std::uint32_t member = 0;
  /// Nothing for all time.
  std::optional<Period> period;
  /// A hash of the name of the match that has that period, since a plan may move it.
  std::uint32_t match = 0;

  /// Of what `table` stated. An empty group stands for any feed.
  static Removal of(UtcTime version, const Statement& statement, const Rights& table);
  /// Of whatever else has been put into the statement's site or region.
  static Removal of_others(UtcTime version, const Statement& statement);
  /// In place of removals that are forgotten, and may have been of anything.
  static Removal of_anything(UtcTime version) { return {version}; }

  /// Whether a statement of `table` has the same names, and some of the same time.
  [[nodiscard]] bool names(const Statement& statement, const Rights& table) const;
  /// Whether it may give some of this back, by whichever names. `own` is this removal's table.
  [[nodiscard]] bool is_undone_by(const Statement& statement, const Rights& table,
                                  const Rights& own) const;
  /// Not so the end of "every feed for everyone", which is meant to leave what is granted by name.
  [[nodiscard]] bool is_of_a_named_right() const;
  [[nodiscard]] bool shares_feed(const Statement& statement) const;
  [[nodiscard]] bool shares_time(const Statement& statement, const Rights& table) const;

  auto operator<=>(const Removal&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.version, self.kind, self.group, self.member, self.period, self.match);
  }
};

}  // namespace lockstep

#pragma once

// What a withdrawal denies, edge by edge. A table that has crossed with it can give the same right
// back in other words: to a region or to everyone, as every feed, or by putting the edge into a
// site. To drop that statement would darken all the others that it is for, so it is cut down.

#include "core/control/signed_rights.h"

namespace lockstep {

class Denials {
 public:
  /// `merged` has the sites and removals of all of `tables`. Both must outlive this.
  Denials(std::span<const SignedRights> tables, const SignedRights& merged);

  /// What is left of a grant. A command's stands up to withdrawals whose commands have failed.
  [[nodiscard]] std::vector<Statement> rest_of(const Statement& grant, bool is_commanded) const;

 private:
  /// A withdrawal that some table does not know of.
  struct Denial {
    Removal removal;
    bool has_failed = false;
    /// Hashes of their names.
    std::set<std::uint32_t> edges;
    /// The tables that do know of it. What one of them gives is meant to be given.
    std::vector<size_t> informed;
  };

  /// The edges to which `grant` gives back some of what is denied.
  [[nodiscard]] std::vector<std::string> regaining(const Denial& denial,
                                                   const Statement& grant) const;
  /// Narrower grants that together say as much as can be said without undoing it.
  [[nodiscard]] std::vector<Statement> parts_of(const Statement& grant, const Removal& removal,
                                                const std::vector<std::string>& edges) const;
  [[nodiscard]] std::string name_of(std::uint32_t hash) const;

  const Rights& merged_;
  std::vector<RightsIndex> indexes_;
  /// All that the tables mention, by hash.
  std::map<std::uint32_t, std::string> names_;
  std::vector<Denial> denials_;
};

}  // namespace lockstep

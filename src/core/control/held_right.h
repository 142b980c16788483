#pragma once

// A table's grants as a set, so that two tables can be compared right by right.

#include "core/control/fact_keys.h"

namespace lockstep {

/// One holder's right to a match, or else to a feed.
struct HeldRight {
  std::string holder;
  std::string match;
  GrantsFact::Feed feed;

  auto operator<=>(const HeldRight&) const = default;
};
using HeldRights = std::set<HeldRight>;

template <class T>
std::set<T> minus(const std::set<T>& one, const std::set<T>& other) {
  std::set<T> rest;
  std::ranges::set_difference(one, other, std::inserter(rest, rest.end()));
  return rest;
}

/// The rights that `edits` would add to `facts`. What a hub has for its takers is left out.
HeldRights added_by(std::span<const Edit> edits, const FactMap& facts);
HeldRights only_in(const FactMap& one, const FactMap& other);
bool states(const FactMap& table, const HeldRight& right);

/// An indented line for each match or feed: it "is", `verb`, and its holders.
std::string describe(const HeldRights& rights, std::string_view verb);

}  // namespace lockstep

#pragma once

// What each edge may know of the facts: what is for all nodes, its own site, pin and part, the
// grants that are for it, and the matches and controls of those feeds.
//
// A view is a list of pieces, each named by its hash, so an edge fetches only the pieces that have
// changed, and edges with the same grants share them. Each entry's header has the root of a hash
// tree over all views. With the way to its leaf, an edge knows that its view is whole, and is that
// of this entry, whichever server sent it.

#include "core/control/fact_keys.h"
#include "core/log/hash_tree.h"

namespace lockstep {

/// Which pieces an edge's view has, and the proof of that.
struct ViewOutline {
  /// Every edge has these, even one that the facts do not name.
  std::vector<Digest> common;
  std::vector<Digest> own;
  HashTree::Way way;

  /// What a header must have if this is the outline of the edge with that key's name. Nothing if it
  /// contradicts itself.
  [[nodiscard]] std::optional<Digest> root(std::string_view edge) const;
  [[nodiscard]] std::vector<Digest> pieces() const;
  static auto fields(auto& self) { return std::tie(self.common, self.own, self.way); }
};

class Views {
 public:
  explicit Views(const FactMap& facts);

  [[nodiscard]] Digest root() const;
  [[nodiscard]] ViewOutline outline_for(std::string_view edge) const;
  /// A packed list of edits. `name` is from an outline.
  [[nodiscard]] const Bytes& piece(const Digest& name) const { return pieces_.at(name); }

 private:
  class Builder;

  std::map<Digest, Bytes> pieces_;
  std::vector<Digest> common_;
  std::map<std::string, std::vector<Digest>, std::less<>> own_;
  HashTree tree_;
};

}  // namespace lockstep

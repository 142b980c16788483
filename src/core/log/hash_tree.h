#pragma once

// A Merkle tree over the bits of the nodes' ids. A path shows an edge which digest is its own, or
// that it has none, and otherwise only hashes.

#include <span>
#include <tuple>
#include <vector>

#include "core/base/identity.h"
#include "core/crypto/primitives.h"

namespace lockstep {

class HashTree {
 public:
  struct Leaf {
    NodeId id{};
    Digest digest{};

    static auto fields(auto& self) { return std::tie(self.id, self.digest); }
  };
  struct Way {
    /// From the root down.
    std::vector<Digest> siblings;
    /// Where it ends. That is nothing or another's leaf for an id that is not in the tree.
    std::optional<Leaf> leaf;

    /// The root of a tree in which this is the way to `id`.
    [[nodiscard]] Digest root(NodeId id) const;
    static auto fields(auto& self) { return std::tie(self.siblings, self.leaf); }
  };

  /// Of leaves with one id, one is kept.
  explicit HashTree(std::vector<Leaf> leaves = {});

  [[nodiscard]] const Digest& root() const { return branches_.back().digest; }
  [[nodiscard]] Way way_to(NodeId id) const;

 private:
  struct Branch {
    Digest digest{};
    /// Places in `branches_`. A branch with fewer than two leaves has none.
    std::optional<std::array<size_t, 2>> halves;
    std::optional<Leaf> leaf;
  };

  size_t build(std::span<const Leaf> leaves, size_t depth);

  /// The root is last.
  std::vector<Branch> branches_;
};

}  // namespace lockstep

#include "core/log/hash_tree.h"

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr size_t kIdBits = 64;

size_t bit_of(NodeId id, size_t depth) {
  return (static_cast<std::uint64_t>(id) >> (kIdBits - 1 - depth)) & 1U;
}

// The two kinds of input differ in length, so a leaf cannot pass for a fork.
Digest digest_of_end(const std::optional<HashTree::Leaf>& leaf) {
  return leaf ? digest_of(encode(leaf->id, leaf->digest)) : Digest{};
}
Digest digest_of_fork(const Digest& zero, const Digest& one) {
  return digest_of(encode(zero, one));
}

}  // namespace

HashTree::HashTree(std::vector<Leaf> leaves) {
  std::ranges::stable_sort(leaves, {}, &Leaf::id);
  leaves.erase(std::ranges::unique(leaves, {}, &Leaf::id).begin(), leaves.end());
  build(leaves, 0);
}

size_t HashTree::build(std::span<const Leaf> leaves, size_t depth) {  // NOLINT(misc-no-recursion)
  Branch branch;
  if (leaves.size() < 2) {
    if (!leaves.empty()) branch.leaf = leaves.front();
    branch.digest = digest_of_end(branch.leaf);
  } else {
    const auto ones = std::ranges::partition_point(
        leaves, [depth](const Leaf& leaf) { return bit_of(leaf.id, depth) == 0; });
    const size_t zero = build({leaves.begin(), ones}, depth + 1);
    const size_t one = build({ones, leaves.end()}, depth + 1);
    branch = {digest_of_fork(branches_[zero].digest, branches_[one].digest), {{zero, one}}};
  }
  branches_.push_back(branch);
  return branches_.size() - 1;
}

HashTree::Way HashTree::way_to(NodeId id) const {
  Way way;
  const Branch* branch = &branches_.back();
  while (branch->halves) {
    const size_t bit = bit_of(id, way.siblings.size());
    way.siblings.push_back(branches_[branch->halves->at(1 - bit)].digest);
    branch = &branches_[branch->halves->at(bit)];
  }
  way.leaf = branch->leaf;
  return way;
}

Digest HashTree::Way::root(NodeId id) const {
  Digest digest = digest_of_end(leaf);
  for (size_t depth = std::min(siblings.size(), kIdBits); depth-- > 0;) {
    digest = bit_of(id, depth) == 0 ? digest_of_fork(digest, siblings[depth])
                                    : digest_of_fork(siblings[depth], digest);
  }
  return digest;
}

}  // namespace lockstep

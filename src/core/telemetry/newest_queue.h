#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "core/crypto/credentials.h"

namespace lockstep {

/// One item for each node. A newer one takes the older one's place in the queue.
template <class Item>
class NewestQueue {
 public:
  void put(NodeId node, Item item) {
    if (items_.insert_or_assign(node, std::move(item)).second) order_.push_back(node);
  }

  std::vector<Item> take(size_t most) {
    std::vector<Item> taken;
    for (; !order_.empty() && taken.size() < most; order_.pop_front()) {
      taken.push_back(std::move(items_.extract(order_.front()).mapped()));
    }
    return taken;
  }

 private:
  std::unordered_map<NodeId, Item> items_;
  std::deque<NodeId> order_;
};

}  // namespace lockstep

#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

#include "core/base/ensure.h"

namespace lockstep {

/// A list that only grows, and costs nothing to copy. Copies share what they have in common, and
/// one thread may add to its copy while others read theirs.
template <class T>
class SharedList {
 public:
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] const T* data() const { return block_ ? block_->items.data() : nullptr; }
  [[nodiscard]] const T* begin() const { return data(); }
  [[nodiscard]] const T* end() const { return data() + size_; }
  [[nodiscard]] const T& at(size_t place) const {
    ensure(place < size_, "a list is read only as far as it reaches");
    return block_->items[place];
  }
  [[nodiscard]] const T& operator[](size_t place) const { return at(place); }
  [[nodiscard]] const T& front() const { return at(0); }
  [[nodiscard]] const T& back() const { return at(size_ - 1); }

  void push_back(T item) {
    // The next place belongs to the first copy that asks for it.
    size_t next = size_;
    if (!block_ || size_ == block_->items.size() ||
        !block_->taken.compare_exchange_strong(next, size_ + 1)) {
      auto own = std::make_shared<Block>();
      own->items.resize(2 * (size_ + 1));
      std::ranges::copy(*this, own->items.begin());
      own->taken = size_ + 1;
      block_ = std::move(own);
    }
    block_->items[size_++] = std::move(item);
  }

 private:
  struct Block {
    std::vector<T> items;
    std::atomic<size_t> taken = 0;
  };

  std::shared_ptr<Block> block_;
  size_t size_ = 0;
};

}  // namespace lockstep

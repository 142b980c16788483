#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "core/feed/symbol.h"

namespace lockstep {

/// A value for each number in a sliding window. It allocates only when the window outgrows all
/// earlier ones.
template <class T>
class SeqRing {
 public:
  explicit SeqRing(Seq first) : begin_(first), end_(first) {}

  [[nodiscard]] Seq begin_seq() const { return begin_; }
  [[nodiscard]] Seq end_seq() const { return end_; }
  [[nodiscard]] bool contains(Seq seq) const { return seq >= begin_ && seq < end_; }

  T& operator[](Seq seq) { return values_[seq & (values_.size() - 1)]; }
  const T& operator[](Seq seq) const { return values_[seq & (values_.size() - 1)]; }

  /// New values are T{}.
  void extend_to(Seq end) {
    Seq added = end_;
    make_room_to(end);
    for (; added < end; ++added) (*this)[added] = T{};
  }

  /// New values are whatever was there.
  void make_room_to(Seq end) {
    if (end > begin_ + values_.size()) reallocate(std::bit_ceil(end - begin_));
    end_ = std::max(end_, end);
  }

  /// New values are those that were dropped, so that no more buffers are kept than the window has
  /// needed at once.
  void reuse_to(Seq end) {
    Seq added = end_;
    make_room_to(end);
    dropped_ = std::max(dropped_, end_ - std::min<Seq>(end_, values_.size()));
    for (; added < end && dropped_ < begin_; ++added) {
      if ((*this)[added].capacity() == 0) std::swap((*this)[added], (*this)[dropped_++]);
    }
  }

  /// The value that reuse_to() will take after `others`, or null.
  [[nodiscard]] const T* to_be_reused(Seq others) const {
    return !values_.empty() && dropped_ + others < begin_ ? &(*this)[dropped_ + others] : nullptr;
  }

  void drop_before(Seq begin) {
    begin_ = std::max(begin_, begin);
    end_ = std::max(end_, begin_);
  }

  /// Asks memory for the values from `first` to `end`, which need not be in the window yet.
  void prefetch(Seq first, Seq end) const {
    constexpr size_t kInLine = std::max<size_t>(64 / sizeof(T), 1);
    end = std::min(end, first + std::min(values_.size(), kLeastKept));
    for (Seq seq = first; seq < end; seq += kInLine) __builtin_prefetch(&(*this)[seq]);
  }

  /// Moves the window's start either way, and gives back memory that a backlog took. New values are
  /// T{}.
  void start_at(Seq begin) {
    drop_before(begin);
    const size_t capacity = std::bit_ceil(std::max<size_t>(end_ - begin, kLeastKept));
    if (capacity > values_.size() || 4 * capacity <= values_.size()) reallocate(capacity);
    while (begin_ > begin) (*this)[--begin_] = T{};
  }

 private:
  static constexpr size_t kLeastKept = 128;

  void reallocate(size_t capacity) {
    std::vector<T> larger(capacity);
    for (Seq seq = begin_; seq < end_; ++seq)
      larger[seq & (capacity - 1)] = std::move((*this)[seq]);
    values_ = std::move(larger);
  }

  Seq begin_;
  Seq end_;
  /// The oldest before the window whose value has not been used again.
  Seq dropped_ = 0;
  std::vector<T> values_;
};

}  // namespace lockstep

#pragma once

#include <vector>

#include "core/base/bytes.h"

namespace lockstep {

/// Messages that wait for another part of the same turn, each with a `Label`. It keeps its room
/// from turn to turn, so a steady load allocates nothing.
template <class Label>
class MessageQueue {
 public:
  /// The message is `head` followed by `body`.
  void push(const Label& label, ByteView head, ByteView body = {}) {
    entries_.push_back({label, head.size() + body.size()});
    bytes_.insert(bytes_.end(), head.begin(), head.end());
    bytes_.insert(bytes_.end(), body.begin(), body.end());
  }

  /// Makes no copy, so `message` must last until drain().
  void push_lasting(const Label& label, ByteView message) {
    entries_.push_back({label, message.size(), message.data()});
  }

  void drop_if(auto is_unwanted) {
    for (Entry& entry : entries_) entry.is_dropped |= is_unwanted(entry.label);
  }

  /// Calls `handle` with each label and message, oldest first. It must not push.
  void drain(auto handle) {
    ByteView rest = bytes_;
    for (const Entry& entry : entries_) {
      const ByteView message(entry.lasting != nullptr ? entry.lasting : rest.data(), entry.size);
      if (entry.lasting == nullptr) rest = rest.subspan(entry.size);
      if (!entry.is_dropped) handle(entry.label, message);
    }
    entries_.clear();
    bytes_.clear();
  }

 private:
  struct Entry {
    Label label;
    size_t size = 0;
    /// Null if it lies in `bytes_`.
    const std::uint8_t* lasting = nullptr;
    bool is_dropped = false;
  };

  std::vector<Entry> entries_;
  Bytes bytes_;
};

}  // namespace lockstep

#pragma once

// The encoding of all that the log stores and signs. It is frozen, and no wire version changes it.
//
// A structure is its length and then its fields(). A reader skips a tail that it does not know, and
// gives a missing tail its defaults, so a later release may append fields to any structure, at any
// depth. Lengths and counts are LEB128 numbers, and scalars are as in base/codec.h. Whatever is
// signed or hashed is kept as the bytes that were signed, and is never encoded again.

#include "core/base/codec.h"

namespace lockstep {

class LogPacker {
 public:
  explicit LogPacker(Bytes& out) : out_(out) {}

  template <class T>
  void put(const T& value) {
    if constexpr (HasFields<T>) {
      Bytes body;
      body.reserve(128);
      LogPacker inner(body);
      std::apply([&inner](const auto&... field) { (inner.put(field), ...); }, T::fields(value));
      put(body);
    } else {
      Writer(out_).put(value);
    }
  }
  void put(const Bytes& bytes) { put_counted(bytes); }
  void put(const std::string& text) { put_counted(bytes_of(text)); }
  template <class T>
  void put(const std::vector<T>& values) {
    put_count(values.size());
    for (const T& value : values) put(value);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }

 private:
  void put_count(size_t count) {
    for (; count >= 0x80; count >>= 7U) out_.push_back(static_cast<std::uint8_t>(count | 0x80U));
    out_.push_back(static_cast<std::uint8_t>(count));
  }
  /// Where it is inlined, GCC 12 may warn of an overflow that cannot happen.
  [[gnu::noinline]] void put_counted(ByteView bytes) {
    put_count(bytes.size());
    Writer(out_).raw(bytes);
  }

  Bytes& out_;
};

/// Takes values from untrusted bytes.
class LogUnpacker {
 public:
  explicit LogUnpacker(ByteView in) : LogUnpacker(in, kMemoryPerByte * (in.size() + 64)) {}

  [[nodiscard]] bool ok() const { return ok_ && in_.ok(); }

  template <class T>
  void get(T& value) {
    if constexpr (HasFields<T>) {
      LogUnpacker inner(in_.raw(take_count()), memory_left_);
      const auto get_if_there = [&inner](auto& field) {
        if (!inner.in_.rest().empty()) inner.get(field);
      };
      std::apply([&](auto&... field) { (get_if_there(field), ...); }, T::fields(value));
      ok_ &= inner.ok();
      memory_left_ = inner.memory_left_;
    } else {
      in_.get(value);
    }
  }
  void get(Bytes& bytes) {
    const ByteView taken = in_.raw(take_count());
    bytes.assign(taken.begin(), taken.end());
  }
  void get(std::string& text) { text = text_of(in_.raw(take_count())); }
  template <class T>
  void get(std::vector<T>& values) {
    values.clear();
    for (size_t left = take_count(); left > 0 && ok(); --left) {
      ok_ = memory_left_ >= sizeof(T);
      if (!ok_) return;
      memory_left_ -= sizeof(T);
      get(values.emplace_back());
    }
  }
  template <class T>
  void get(std::optional<T>& value) {
    value.reset();
    if (in_.take<bool>()) get(value.emplace(T{}));
  }

 private:
  /// An empty structure takes one byte, so without a limit a short input could fill the memory.
  static constexpr size_t kMemoryPerByte = 40;

  LogUnpacker(ByteView in, size_t memory) : in_(in), memory_left_(memory) {}

  size_t take_count() {
    size_t count = 0;
    for (unsigned shift = 0; shift < 35; shift += 7) {
      const auto byte = in_.take<std::uint8_t>();
      count |= size_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return count;
    }
    ok_ = false;
    return 0;
  }

  Reader in_;
  size_t memory_left_;
  bool ok_ = true;
};

template <class... T>
Bytes pack(const T&... values) {
  Bytes out;
  LogPacker packer(out);
  (packer.put(values), ...);
  return out;
}

template <class T>
std::optional<T> unpack(ByteView bytes) {
  LogUnpacker unpacker(bytes);
  T value{};
  unpacker.get(value);
  return unpacker.ok() ? std::optional<T>(std::move(value)) : std::nullopt;
}

}  // namespace lockstep

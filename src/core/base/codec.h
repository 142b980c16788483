#pragma once

// The fixed layout, for what is stored or hashed and for the heads of packets. It cannot grow:
// whatever else travels between nodes uses message.h. A type lists its fields once,
//
//   struct Ping {
//     LocalTime sent;
//     std::vector<NodeId> path;
//     static auto fields(auto& self) { return std::tie(self.sent, self.path); }
//   };
//
// and encode() and decode() follow from that. Numbers are little-endian and of fixed width; strings
// and vectors have a 16-bit count; an optional has a flag byte. A decoded enum or float may hold
// any value, so its user checks it.

#include <array>
#include <bit>
#include <chrono>
#include <cstring>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>

#include "core/base/bytes.h"

namespace lockstep {

static_assert(std::endian::native == std::endian::little);

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;

template <class T>
concept HasFields = requires(T value) { T::fields(value); };

/// Appends values to a buffer.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  void raw(ByteView bytes) { out_.insert(out_.end(), bytes.begin(), bytes.end()); }

  template <Scalar T>
  void put(T value) {
    const size_t at = out_.size();
    out_.resize(at + sizeof value);
    std::memcpy(&out_[at], &value, sizeof value);
  }
  template <class Rep, class Period>
  void put(std::chrono::duration<Rep, Period> value) {
    put(value.count());
  }
  template <class Clock, class Unit>
  void put(std::chrono::time_point<Clock, Unit> value) {
    put(value.time_since_epoch());
  }
  template <Scalar T, size_t N>
  void put(const std::array<T, N>& values) {
    raw({reinterpret_cast<const std::uint8_t*>(values.data()), sizeof values});
  }
  void put(const std::string& value) {
    put(static_cast<std::uint16_t>(value.size()));
    raw(bytes_of(value));
  }
  template <class T>
  void put(const std::vector<T>& values) {
    put(static_cast<std::uint16_t>(values.size()));
    for (const T& value : values) put(value);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <HasFields T>
  void put(const T& value) {
    std::apply([this](const auto&... field) { (this->put(field), ...); }, T::fields(value));
  }

 private:
  Bytes& out_;
};

/// Takes values from untrusted bytes. After any failure ok() is false and reads yield zeros.
class Reader {
 public:
  explicit Reader(ByteView in) : in_(in) {}

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] ByteView rest() const { return in_; }

  ByteView raw(size_t size) {
    if (size > in_.size()) {
      fail();
      return {};
    }
    const ByteView taken = in_.first(size);
    in_ = in_.subspan(size);
    return taken;
  }

  template <class T>
  T take() {
    T value{};
    get(value);
    return value;
  }

  template <Scalar T>
  void get(T& value) {
    value = T{};
    if (const ByteView bytes = raw(sizeof value); ok_) {
      std::memcpy(&value, bytes.data(), sizeof value);
    }
  }
  void get(bool& value) { value = take<std::uint8_t>() != 0; }
  template <class Rep, class Period>
  void get(std::chrono::duration<Rep, Period>& value) {
    value = std::chrono::duration<Rep, Period>{take<Rep>()};
    // So that sums of a few times from the wire cannot overflow.
    if constexpr (std::is_same_v<Rep, std::int64_t>) {
      if (value.count() > kLargestTime || value.count() < -kLargestTime) {
        value = {};
        fail();
      }
    }
  }
  template <class Clock, class Unit>
  void get(std::chrono::time_point<Clock, Unit>& value) {
    value = std::chrono::time_point<Clock, Unit>{take<Unit>()};
  }
  template <Scalar T, size_t N>
  void get(std::array<T, N>& values) {
    if (const ByteView bytes = raw(sizeof values); ok_) {
      std::memcpy(values.data(), bytes.data(), sizeof values);
    }
  }
  void get(std::string& value) { value = text_of(raw(take<std::uint16_t>())); }
  template <class T>
  void get(std::vector<T>& values) {
    values.clear();
    for (auto left = take<std::uint16_t>(); left > 0 && ok_; --left) values.push_back(take<T>());
  }
  template <class T>
  void get(std::optional<T>& value) {
    value = take<bool>() ? std::optional<T>(take<T>()) : std::nullopt;
  }
  template <HasFields T>
  void get(T& value) {
    std::apply([this](auto&... field) { (this->get(field), ...); }, T::fields(value));
  }

 private:
  static constexpr std::int64_t kLargestTime = INT64_MAX / 3;

  void fail() {
    ok_ = false;
    in_ = {};
  }

  ByteView in_;
  bool ok_ = true;
};

template <class... T>
Bytes encode(const T&... values) {
  Bytes out;
  out.reserve(128);
  Writer writer(out);
  (writer.put(values), ...);
  return out;
}

/// Bytes after the last field are ignored.
template <class T>
std::optional<T> decode(ByteView bytes) {
  Reader reader(bytes);
  T value = reader.take<T>();
  return reader.ok() ? std::optional<T>(std::move(value)) : std::nullopt;
}

}  // namespace lockstep

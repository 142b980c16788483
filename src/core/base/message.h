#pragma once

// How structures travel between nodes, and between a command and its node. Nodes of different
// releases share a set, so every structure can grow. A type lists its fields once,
//
//   struct Ping {
//     LocalTime sent;
//     std::vector<NodeId> path;
//     static auto fields(auto& self) { return std::tie(self.sent, self.path); }
//   };
//
// and travels as a length followed by a Protocol Buffers message, in which a field's number is its
// place in that list. So fields may only ever be appended. A reader skips those that it does not
// know. A field that is missing reads as zero, false or empty, whatever its initializer says, and
// that value has to mean what an older sender would mean.
//
// A decoded enum or float may hold any value, so its user checks it. What is stored or hashed uses
// the fixed layout of codec.h instead.

#include <utility>

#include "core/base/codec.h"
#include "core/base/wire_fields.h"

namespace lockstep {

/// A type that is also stored, or signed for good, can never grow. It says so with a member
/// `kIsFrozen`, and travels as its fixed layout.
template <class T>
concept Frozen = T::kIsFrozen;

namespace message_detail {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept Structure = (HasFields<T> && !Frozen<T>) || kIs<T, std::tuple>;
/// Times and names use most of their bits, so a variable length would only make them longer.
template <class T>
concept FixedWidth = std::is_floating_point_v<T> || kIs<T, std::chrono::time_point> ||
                     (std::is_enum_v<T> && sizeof(T) >= 4);
template <class T>
concept Packed = Scalar<typename T::value_type> || FixedWidth<typename T::value_type>;

/// An empty list is no field at all, so an optional one travels inside a structure.
template <class T>
concept OptionalList = kIs<T, std::optional> && kIs<typename T::value_type, std::vector>;

/// Anything but a structure stands as the only field of one, so that it can grow too.
template <class T>
decltype(auto) fields_of(T& value) {
  if constexpr (kIs<std::remove_const_t<T>, std::tuple>) {
    return value;
  } else if constexpr (Structure<std::remove_const_t<T>>) {
    return T::fields(value);
  } else {
    return std::tie(value);
  }
}

template <class T>
FieldWriter write_structure(const T& value);

template <class T>
void write_field(FieldWriter& out, std::uint32_t number, const T& value) {
  if constexpr (Structure<T>) {
    out.add_structure(number, write_structure(value));
  } else if constexpr (FixedWidth<T>) {
    out.add_fixed(
        number,
        std::bit_cast<std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>>(value));
  } else if constexpr (std::is_enum_v<T>) {
    write_field(out, number, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_signed_v<T>) {
    out.add_signed(number, value);
  } else if constexpr (std::is_unsigned_v<T>) {
    out.add_unsigned(number, value);
  } else if constexpr (kIs<T, std::chrono::duration>) {
    write_field(out, number, value.count());
  } else if constexpr (OptionalList<T>) {
    if (value) out.even_if_empty().add_structure(number, write_structure(*value));
  } else if constexpr (kIs<T, std::optional>) {
    if (value) write_field(out.even_if_empty(), number, *value);
  } else if constexpr (Frozen<T>) {
    out.add_bytes(number, encode(value));
  } else if constexpr (Packed<T>) {
    out.add_bytes(number, {reinterpret_cast<const std::uint8_t*>(value.data()),
                           value.size() * sizeof(typename T::value_type)});
  } else {
    for (const auto& item : value) out.even_if_empty().add_structure(number, write_structure(item));
  }
}

template <class T>
FieldWriter write_structure(const T& value) {
  FieldWriter out;
  std::uint32_t number = 0;
  std::apply([&](const auto&... field) { (write_field(out, ++number, field), ...); },
             fields_of(value));
  out.finish(number);
  return out;
}

template <class T>
bool read_structure(ByteView bytes, T& value);

/// Reads what has a fixed layout, which must fill `bytes` exactly.
template <class T>
bool read_fixed(ByteView bytes, T& value) {
  Reader reader(bytes);
  reader.get(value);
  return reader.ok() && reader.rest().empty();
}

template <class T>
bool read_packed(ByteView bytes, T& items) {
  using Item = T::value_type;
  if constexpr (requires { items.resize(0); }) items.resize(bytes.size() / sizeof(Item));
  if (bytes.size() != items.size() * sizeof(Item)) return false;
  if constexpr (sizeof(Item) == 1) {
    std::ranges::copy(bytes, reinterpret_cast<std::uint8_t*>(items.data()));
    return true;
  }
  Reader reader(bytes);
  for (Item& item : items) reader.get(item);
  return reader.ok();
}

template <class T>
bool read_field(FieldReader& in, std::uint32_t number, T& value) {
  if constexpr (Structure<T>) {
    return read_structure(in.take_bytes(number), value);
  } else if constexpr (FixedWidth<T>) {
    const std::uint64_t bits = in.take_fixed(number, sizeof(T));
    return read_fixed({reinterpret_cast<const std::uint8_t*>(&bits), sizeof(T)}, value);
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> underlying{};
    const bool is_read = read_field(in, number, underlying);
    value = T{underlying};
    return is_read;
  } else if constexpr (std::is_signed_v<T>) {
    const std::int64_t wide = in.take_signed(number);
    value = static_cast<T>(wide);
    return value == wide;
  } else if constexpr (std::is_unsigned_v<T>) {
    const std::uint64_t wide = in.take_unsigned(number);
    value = static_cast<T>(wide);
    return value == wide;
  } else if constexpr (kIs<T, std::chrono::duration>) {
    typename T::rep count{};
    return read_field(in, number, count) &&
           read_fixed({reinterpret_cast<const std::uint8_t*>(&count), sizeof count}, value);
  } else if constexpr (OptionalList<T>) {
    value.reset();
    return !in.is_at(number) || read_structure(in.take_bytes(number), value.emplace());
  } else if constexpr (kIs<T, std::optional>) {
    value.reset();
    return !in.is_at(number) || read_field(in, number, value.emplace(typename T::value_type{}));
  } else if constexpr (Frozen<T>) {
    value = T{};
    return !in.is_at(number) || read_fixed(in.take_bytes(number), value);
  } else if constexpr (Packed<T>) {
    value = T{};
    return !in.is_at(number) || read_packed(in.take_bytes(number), value);
  } else {
    value.clear();
    while (in.is_at(number)) {
      if (!read_structure(in.take_bytes(number), value.emplace_back())) return false;
    }
    return true;
  }
}

template <class T>
bool read_structure(ByteView bytes, T& value) {
  FieldReader in(bytes);
  std::uint32_t number = 0;
  const auto read_next = [&](auto& field) { return read_field(in, ++number, field); };
  const auto read_all = [&](auto&... field) { return (read_next(field) && ...); };
  if (!std::apply(read_all, fields_of(value)) || !in.finish(number)) return false;
  if constexpr (requires { value.finish_reading(); }) return value.finish_reading();
  return true;
}

}  // namespace message_detail

/// One structure, or several values as the fields of one. Read those as a std::tuple.
template <class... Parts>
Bytes encode_body(const Parts&... parts) {
  if constexpr (sizeof...(Parts) == 1) {
    return message_detail::write_structure(parts...).with_length();
  } else {
    return message_detail::write_structure(std::tie(parts...)).with_length();
  }
}

/// The message's type in one byte, and then its body.
template <class Type, class... Parts>
  requires(sizeof(Type) == 1)
Bytes encode_message(Type type, const Parts&... parts) {
  Bytes message = encode_body(parts...);
  message.insert(message.begin(), static_cast<std::uint8_t>(type));
  return message;
}

/// Takes a body off the front of `bytes`. Returns nothing if it is cut short or malformed.
template <class T>
std::optional<T> take_body(ByteView& bytes) {
  const std::optional<ByteView> fields = take_with_length(bytes);
  T value{};
  if (!fields || !message_detail::read_structure(*fields, value)) return std::nullopt;
  return value;
}

/// What follows the body, such as padding, is ignored.
template <class T>
std::optional<T> decode_body(ByteView bytes) {
  return take_body<T>(bytes);
}

/// The most that `item` adds to a message when it joins a list of structures in it.
template <class T>
size_t listed_bytes(const T& item) {
  return kLongestFieldTag + encode_body(item).size();
}

/// As few messages as hold all the items, each a list of at most `room` bytes. An item that could
/// not travel even by itself is left out.
template <class Item>
std::vector<Bytes> encode_lists(auto type, const std::vector<Item>& items, size_t room) {
  // The length grows by a byte as the list fills.
  const size_t head_bytes = encode_message(type).size() + 1;
  std::vector<std::vector<Item>> lists;
  size_t bytes = room;
  for (const Item& item : items) {
    const size_t more = listed_bytes(item);
    if (head_bytes + more > room) continue;
    if (bytes + more > room) {
      lists.emplace_back();
      bytes = head_bytes;
    }
    lists.back().push_back(item);
    bytes += more;
  }
  std::vector<Bytes> messages;
  messages.reserve(lists.size());
  for (const std::vector<Item>& list : lists) messages.push_back(encode_message(type, list));
  return messages;
}

}  // namespace lockstep

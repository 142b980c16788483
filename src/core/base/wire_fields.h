#pragma once

// The fields of one Protocol Buffers message, written and read in the order of their numbers.
// message.h maps structures onto them, and nothing else should need this file.

#include <optional>
#include <protozero/pbf_reader.hpp>
#include <string>

#include "core/base/bytes.h"

namespace lockstep {

/// For field numbers up to 2,047.
inline constexpr size_t kLongestFieldTag = 2;

/// A field that is zero or empty is left out, since a reader takes a missing one for that.
class FieldWriter {
 public:
  /// The next field is written whatever it holds, because its presence says something.
  FieldWriter& even_if_empty() {
    keeps_next_ = true;
    return *this;
  }

  void add_unsigned(std::uint32_t number, std::uint64_t value);
  void add_signed(std::uint32_t number, std::int64_t value);
  void add_fixed(std::uint32_t number, std::uint32_t value);
  void add_fixed(std::uint32_t number, std::uint64_t value);
  void add_bytes(std::uint32_t number, ByteView value);
  void add_structure(std::uint32_t number, const FieldWriter& fields);
  /// Ends a structure whose last field has this number.
  void finish(std::uint32_t last_number);

  [[nodiscard]] Bytes with_length() const;

 private:
  bool is_kept(bool has_content);

  std::string fields_;
  bool keeps_next_ = false;
};

/// Reads untrusted bytes. A field that is missing, or comes after a fault, reads as zero or empty.
class FieldReader {
 public:
  explicit FieldReader(ByteView fields);

  [[nodiscard]] bool is_at(std::uint32_t number) const { return number_ == number; }

  std::uint64_t take_unsigned(std::uint32_t number);
  std::int64_t take_signed(std::uint32_t number);
  /// `width` is 4 or 8 bytes.
  std::uint64_t take_fixed(std::uint32_t number, size_t width);
  ByteView take_bytes(std::uint32_t number);
  /// Skips the fields of later releases. False if anything was malformed, repeated or out of order.
  bool finish(std::uint32_t last_number);

 private:
  void read_next();
  std::uint64_t take(std::uint32_t number, protozero::pbf_wire_type type);

  protozero::pbf_reader reader_;
  /// Of the field that is ready to be taken. It is 0 at the end, and after a fault.
  std::uint32_t number_ = 0;
  std::uint64_t value_ = 0;
  ByteView bytes_;
  bool is_sound_ = true;
};

/// Takes a length, and that many bytes, off the front of `bytes`.
std::optional<ByteView> take_with_length(ByteView& bytes);

}  // namespace lockstep

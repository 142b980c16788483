#include "core/base/wire_fields.h"

#include <protozero/pbf_writer.hpp>
#include <utility>

#include "core/base/progress.h"

namespace lockstep {

using protozero::pbf_wire_type;
using protozero::pbf_writer;

namespace {

protozero::data_view view_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

bool FieldWriter::is_kept(bool has_content) {
  return std::exchange(keeps_next_, false) || has_content;
}

void FieldWriter::add_unsigned(std::uint32_t number, std::uint64_t value) {
  if (is_kept(value != 0)) pbf_writer(fields_).add_uint64(number, value);
}

void FieldWriter::add_signed(std::uint32_t number, std::int64_t value) {
  if (is_kept(value != 0)) pbf_writer(fields_).add_sint64(number, value);
}

void FieldWriter::add_fixed(std::uint32_t number, std::uint32_t value) {
  if (is_kept(value != 0)) pbf_writer(fields_).add_fixed32(number, value);
}

void FieldWriter::add_fixed(std::uint32_t number, std::uint64_t value) {
  if (is_kept(value != 0)) pbf_writer(fields_).add_fixed64(number, value);
}

void FieldWriter::add_bytes(std::uint32_t number, ByteView value) {
  if (!is_kept(!value.empty())) return;
  pbf_writer(fields_).add_bytes(number, view_of(value));
}

void FieldWriter::add_structure(std::uint32_t number, const FieldWriter& fields) {
  add_bytes(number, bytes_of(fields.fields_));
}

// It is not inline, so that a test can link a later release's extra field in here.
void FieldWriter::finish(std::uint32_t /*last_number*/) {}

Bytes FieldWriter::with_length() const {
  Bytes out;
  // One more byte saves a copy when a message's type goes in front.
  out.reserve(1 + protozero::max_varint_length + fields_.size());
  protozero::write_varint(std::back_inserter(out), fields_.size());
  out.insert(out.end(), fields_.begin(), fields_.end());
  return out;
}

FieldReader::FieldReader(ByteView fields) : reader_(view_of(fields)) { read_next(); }

void FieldReader::read_next() {
  number_ = 0;
  try {
    if (!is_sound_ || !reader_.next()) return;
    // In builds with assertions, protozero forgets the tag once the value has been read.
    const std::uint32_t number = reader_.tag();
    if (reader_.wire_type() == pbf_wire_type::varint) {
      value_ = reader_.get_uint64();
    } else if (reader_.wire_type() == pbf_wire_type::fixed32) {
      value_ = reader_.get_fixed32();
    } else if (reader_.wire_type() == pbf_wire_type::fixed64) {
      value_ = reader_.get_fixed64();
    } else {
      const protozero::data_view view = reader_.get_view();
      bytes_ = bytes_of({view.data(), view.size()});
    }
    number_ = number;
  } catch (const protozero::exception&) {
    is_sound_ = false;
  }
}

std::uint64_t FieldReader::take(std::uint32_t number, pbf_wire_type type) {
  if (!is_at(number)) return 0;
  is_sound_ = reader_.wire_type() == type;
  const std::uint64_t value = is_sound_ ? value_ : 0;
  read_next();
  return value;
}

std::uint64_t FieldReader::take_unsigned(std::uint32_t number) {
  return take(number, pbf_wire_type::varint);
}

std::int64_t FieldReader::take_signed(std::uint32_t number) {
  return protozero::decode_zigzag64(take_unsigned(number));
}

std::uint64_t FieldReader::take_fixed(std::uint32_t number, size_t width) {
  return take(number, width == 4 ? pbf_wire_type::fixed32 : pbf_wire_type::fixed64);
}

ByteView FieldReader::take_bytes(std::uint32_t number) {
  const bool has_bytes = is_at(number) && reader_.wire_type() == pbf_wire_type::length_delimited;
  const ByteView bytes = has_bytes ? bytes_ : ByteView{};
  take(number, pbf_wire_type::length_delimited);
  return bytes;
}

bool FieldReader::finish(std::uint32_t last_number) {
  for (Progress progress; number_ > last_number && progress.has_left(reader_.length(), 0);)
    read_next();
  return is_sound_ && number_ == 0;
}

std::optional<ByteView> take_with_length(ByteView& bytes) {
  // Callers often hold nothing yet, which is not worth an exception.
  if (bytes.empty()) return std::nullopt;
  const std::string_view text = text_of(bytes);
  const char* start = text.data();
  try {
    const std::uint64_t length = protozero::decode_varint(&start, start + text.size());
    const ByteView rest = bytes.subspan(start - text.data());
    if (length > rest.size()) return std::nullopt;
    bytes = rest.subspan(length);
    return rest.first(length);
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
}

}  // namespace lockstep

#include "lab/field/field_record.h"

#include <sstream>

namespace lockstep::lab {
namespace {

constexpr std::string_view kMagic = "lockstep-lab record 3\n";

/// Returns whether a whole entry was there.
bool read_entry(Reader& reader, FieldRecord& record) {
  const auto tag = reader.take<std::uint8_t>();
  std::uint8_t place = 0;
  const auto try_list = [&]<class Entry>(std::vector<Entry>& list) {
    if (place++ != tag) return false;
    auto entry = reader.take<Entry>();
    if (reader.ok()) list.push_back(std::move(entry));
    return reader.ok();
  };
  return std::apply([&](auto&... list) { return (try_list(list) || ...); }, record.lists());
}

}  // namespace

FieldRecord read_record(const std::filesystem::path& file) {
  std::ostringstream contents;
  contents << std::ifstream(file, std::ios::binary).rdbuf();
  Reader reader(bytes_of(contents.view()));
  FieldRecord record;
  const bool ours = text_of(reader.raw(kMagic.size())) == kMagic;
  reader.get(record.head);
  while (ours && read_entry(reader, record)) {
  }
  if (record.samples.empty()) {
    throw std::runtime_error(file.string() + " is not a record of this release's `field node`");
  }
  return record;
}

RecordWriter::RecordWriter(const std::filesystem::path& file, const RecordHead& head) {
  if (exists(file)) throw std::runtime_error(file.string() + " exists; name a new record");
  file_.open(file, std::ios::binary);
  append(bytes_of(kMagic));
  append(encode(head));
  flush();
}

void RecordWriter::flush() {
  Bytes bytes;
  {
    // The disk is never waited for under the lock, which the encoder's thread takes.
    const std::scoped_lock lock(mutex_);
    bytes.swap(pending_);
  }
  if (!(file_ << text_of(bytes) << std::flush)) throw std::runtime_error("cannot write the record");
}

void RecordWriter::append(ByteView bytes) {
  const std::scoped_lock lock(mutex_);
  Writer(pending_).raw(bytes);
}

}  // namespace lockstep::lab

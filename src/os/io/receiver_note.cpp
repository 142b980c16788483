#include "os/io/receiver_note.h"

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Never change a form; add one.
constexpr std::uint8_t kFirstForm = 1;
/// The outputs' names, and then notes of the first form.
constexpr std::uint8_t kFormWithNames = 2;

auto first_form(auto& note, auto& path, auto& shift) {
  auto& url = note.url;
  return std::tie(note.feed, url.transport, url.host, url.port, url.listener, url.interface,
                  url.local_port, path, shift, url.datagram_bytes, url.paced, url.fills,
                  note.sequence);
}

void put(Writer& writer, const ReceiverNote& note) {
  const std::string path = note.url.path.string();
  const Duration shift = note.url.shift();
  std::apply([&](const auto&... fields) { (writer.put(fields), ...); },
             first_form(note, path, shift));
}

}  // namespace

bool ReceiverNote::stands_for(const ReceiverNote& newer) const {
  return feed == newer.feed && url == newer.url &&
         sequence.has_value() == newer.sequence.has_value() &&
         static_cast<std::uint16_t>(newer.sequence.value_or(0) - sequence.value_or(0)) <
             kMostUnnoted;
}

Bytes to_stored(const std::vector<ReceiverNote>& notes, const std::vector<OutputName>& names) {
  Bytes stored{names.empty() ? kFirstForm : kFormWithNames};
  Writer writer(stored);
  if (!names.empty()) writer.put(names);
  for (const ReceiverNote& note : notes) put(writer, note);
  return stored;
}

std::vector<ReceiverNote> receiver_notes_in(ByteView stored) {
  Reader reader(stored);
  std::vector<ReceiverNote> notes;
  const auto form = reader.take<std::uint8_t>();
  if (form != kFirstForm && form != kFormWithNames) return notes;
  std::vector<OutputName> names;
  if (form == kFormWithNames) reader.get(names);
  while (reader.ok() && !reader.rest().empty()) {
    ReceiverNote note;
    std::string path;
    std::apply([&](auto&... fields) { (reader.get(fields), ...); },
               first_form(note, path, note.url.offset));
    note.url.path = path;
    if (reader.ok()) notes.push_back(std::move(note));
  }
  return notes;
}

std::vector<OutputName> output_names_in(ByteView stored) {
  Reader reader(stored);
  std::vector<OutputName> names;
  if (reader.take<std::uint8_t>() == kFormWithNames) reader.get(names);
  if (!reader.ok()) names.clear();
  return names;
}

}  // namespace lockstep

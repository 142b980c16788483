#include "os/io/receiver_note.h"

#include "core/base/codec.h"
#include "core/base/progress.h"

namespace lockstep {
namespace {

/// Never change a form; add one.
constexpr std::uint8_t kFirstForm = 1;
/// The outputs' names, and then notes of the first form.
constexpr std::uint8_t kFormWithNames = 2;
/// The same, and each note ends with its `count`.
constexpr std::uint8_t kFormWithCounts = 3;
/// The same, with the channel's leads after the names.
constexpr std::uint8_t kFormWithLeads = 4;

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
  writer.put(note.count);
}

/// What comes before the notes.
struct Head {
  /// 0 if it cannot be read.
  std::uint8_t form = 0;
  std::vector<OutputName> names;
  Bytes leads;
};

Head take_head(Reader& reader) {
  Head head{reader.take<std::uint8_t>()};
  if (head.form >= kFormWithNames) reader.get(head.names);
  if (head.form >= kFormWithLeads) reader.get(head.leads);
  return reader.ok() && head.form <= kFormWithLeads ? head : Head{};
}

}  // namespace

bool ReceiverNote::stands_for(const ReceiverNote& newer) const {
  return feed == newer.feed && url == newer.url &&
         count.value_or(FeedCount{}).timeline == newer.count.value_or(FeedCount{}).timeline &&
         sequence.has_value() == newer.sequence.has_value() &&
         static_cast<std::uint16_t>(newer.sequence.value_or(0) - sequence.value_or(0)) <
             kMostUnnoted;
}

Bytes to_stored(const std::vector<ReceiverNote>& notes, const std::vector<OutputName>& names,
                const Bytes& leads) {
  Bytes stored{kFormWithLeads};
  Writer writer(stored);
  writer.put(names);
  writer.put(leads);
  for (const ReceiverNote& note : notes) put(writer, note);
  return stored;
}

std::vector<ReceiverNote> receiver_notes_in(ByteView stored) {
  Reader reader(stored);
  std::vector<ReceiverNote> notes;
  const std::uint8_t form = take_head(reader).form;
  for (Progress progress; form != 0 && reader.ok() && progress.has_left(reader.rest().size());) {
    ReceiverNote note;
    std::string path;
    std::apply([&](auto&... fields) { (reader.get(fields), ...); },
               first_form(note, path, note.url.offset));
    note.url.path = path;
    if (form >= kFormWithCounts) reader.get(note.count);
    if (reader.ok()) notes.push_back(std::move(note));
  }
  return notes;
}

std::vector<OutputName> output_names_in(ByteView stored) {
  Reader reader(stored);
  return take_head(reader).names;
}

Bytes channel_leads_in(ByteView stored) {
  Reader reader(stored);
  return take_head(reader).leads;
}

}  // namespace lockstep

#include "core/host/memory_format.h"

#include "core/marks/numbering.h"

namespace lockstep {
namespace {

// The file holds the servers and then one list of feeds for each form, of which only the newest is
// ever filled. So an older release that reads it finds the servers, and no feed.
// Bookmarks follow as one more list, and then the names of the feeds that show no keyframes, and
// then the lease's papers, and then the bookmarks' pictures. Empty ones at the end are left out. A
// new list must come after those.

/// As release 2 of the wire encoded a signed epoch. What is of no use any more is passed over.
Remembered::Feed read_first_form(Reader& reader) {
  Remembered::Feed feed{.name = reader.take<std::string>()};
  EpochStart& start = feed.signed_epoch.epoch_start.body;
  Beacon& beacon = feed.signed_epoch.beacon.body;
  const auto get = [&](auto&... fields) { (reader.get(fields), ...); };
  Signature signature;
  std::uint64_t next_datagram = 0;
  Bytes marks;
  get(start.epoch, start.timeline, start.first_frame, start.symbol_bytes, start.source, signature);
  get(beacon.epoch, beacon.time, beacon.utc_offset, beacon.oldest_frame, beacon.oldest_seq,
      beacon.next_frame, beacon.next_seq, next_datagram, beacon.latency, beacon.age, beacon.input,
      beacon.bits_per_second, beacon.frames_per_second, beacon.newest_capture, beacon.newest_run,
      marks, beacon.stamp_at_zero, signature);
  return feed;
}

/// Never change these; add a form.
auto second_form(auto& feed) {
  auto& start = feed.signed_epoch.epoch_start.body;
  auto& beacon = feed.signed_epoch.beacon.body;
  return std::tie(feed.name, start.source, start.epoch, start.timeline, beacon.time,
                  beacon.utc_offset, beacon.next_frame, beacon.latency, beacon.input,
                  beacon.frames_per_second, beacon.newest_capture, beacon.newest_run,
                  beacon.stamp_at_zero, beacon.numbers);
}

Remembered::Feed read_second_form(Reader& reader) {
  Remembered::Feed feed;
  std::apply([&](auto&... fields) { (reader.get(fields), ...); }, second_form(feed));
  Beacon& beacon = feed.signed_epoch.beacon.body;
  beacon.epoch = feed.signed_epoch.epoch();
  // The numbers are stored in their fixed layout, and held as they travel.
  if (const auto numbers = decode<Numbering>(beacon.numbers))
    beacon.numbers = encode_body(*numbers);
  return feed;
}

}  // namespace

Bytes to_stored(const Remembered& remembered) {
  Bytes stored = encode(remembered.servers, std::uint16_t{0},
                        static_cast<std::uint16_t>(remembered.feeds.size()));
  Writer writer(stored);
  for (Remembered::Feed feed : remembered.feeds) {
    Bytes& held = feed.signed_epoch.beacon.body.numbers;
    if (const auto numbers = decode_body<Numbering>(held)) held = encode(*numbers);
    std::apply([&](const auto&... fields) { (writer.put(fields), ...); }, second_form(feed));
  }
  std::vector<std::string> without_keyframes;
  for (const Remembered::Feed& feed : remembered.feeds) {
    if (feed.signed_epoch.beacon.body.lacks_keyframes) without_keyframes.push_back(feed.name);
  }
  const bool has_pictures = std::ranges::any_of(
      remembered.bookmarks, [](const auto& named) { return named.second.picture.has_value(); });
  const bool has_papers = !remembered.papers.empty() || has_pictures;
  if (!remembered.bookmarks.empty() || !without_keyframes.empty() || has_papers)
    writer.put(static_cast<std::uint16_t>(remembered.bookmarks.size()));
  for (const auto& [feed, mark] : remembered.bookmarks)
    writer.raw(encode(feed, mark.epoch, mark.next, mark.time));
  if (!without_keyframes.empty() || has_papers) writer.put(without_keyframes);
  if (has_papers) writer.put(static_cast<std::uint16_t>(remembered.papers.size()));
  for (const auto& [feed, papers] : remembered.papers) writer.raw(encode(feed, papers));
  if (has_pictures) {
    for (const auto& [feed, mark] : remembered.bookmarks) writer.raw(encode(mark.picture));
  }
  return stored;
}

Remembered from_stored(ByteView stored) {
  Reader reader(stored);
  Remembered remembered{.servers = reader.take<std::vector<Address>>()};
  if (!reader.ok()) return {};
  for (const auto read : {read_first_form, read_second_form}) {
    for (auto left = reader.take<std::uint16_t>(); left > 0 && reader.ok(); --left) {
      Remembered::Feed feed = read(reader);
      if (reader.ok()) remembered.feeds.push_back(std::move(feed));
    }
  }
  for (auto left = reader.take<std::uint16_t>(); left > 0 && reader.ok(); --left) {
    auto feed = reader.take<std::string>();
    const Bookmark mark{reader.take<Epoch>(), reader.take<FrameNumber>(), reader.take<FeedTime>()};
    if (reader.ok()) remembered.bookmarks[std::move(feed)] = mark;
  }
  const auto without_keyframes = reader.take<std::vector<std::string>>();
  for (Remembered::Feed& feed : remembered.feeds) {
    feed.signed_epoch.beacon.body.lacks_keyframes =
        reader.ok() && std::ranges::count(without_keyframes, feed.name) > 0;
  }
  for (auto left = reader.take<std::uint16_t>(); left > 0 && reader.ok(); --left) {
    auto feed = reader.take<std::string>();
    auto papers = reader.take<Bytes>();
    if (reader.ok()) remembered.papers[std::move(feed)] = std::move(papers);
  }
  for (auto& [feed, mark] : remembered.bookmarks) {
    const auto picture = reader.take<std::optional<Bookmark::Picture>>();
    if (reader.ok()) mark.picture = picture;
  }
  return remembered;
}

}  // namespace lockstep

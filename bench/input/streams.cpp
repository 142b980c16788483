#include "bench/input/streams.h"

#include <filesystem>
#include <fstream>
#include <iterator>

#include "core/base/codec.h"
#include "core/ts/replay_schedule.h"
#include "core/ts/test_stream.h"

namespace lockstep::bench {
namespace {

constexpr size_t kDatagramBytes = 7 * ts::kPacketBytes;
constexpr Duration kGapInBurst = 10us;

/// Sends each slice that a file input would play at once.
std::vector<Datagram> in_bursts(const std::vector<Datagram>& slices) {
  std::vector<Datagram> datagrams;
  for (const Datagram& slice : slices) {
    Duration at = slice.at;
    for (ByteView rest = slice.bytes; !rest.empty(); at += kGapInBurst) {
      const ByteView piece = rest.first(std::min(rest.size(), kDatagramBytes));
      datagrams.push_back({at, {piece.begin(), piece.end()}});
      rest = rest.subspan(piece.size());
    }
  }
  return datagrams;
}

/// Spreads each slice until the next, and sends a datagram when it is full.
std::vector<Datagram> evenly(const std::vector<Datagram>& slices) {
  std::vector<Datagram> datagrams;
  for (size_t i = 0; i < slices.size(); ++i) {
    const Datagram& slice = slices[i];
    const Duration span = slices[std::min(i + 1, slices.size() - 1)].at - slice.at;
    std::int64_t done = 0;
    ts::for_each_packet(slice.bytes, [&](const ts::Packet& packet) {
      if (datagrams.empty() || datagrams.back().bytes.size() == kDatagramBytes) {
        datagrams.emplace_back();
      }
      Writer(datagrams.back().bytes).raw(packet.bytes());
      datagrams.back().at = slice.at + span * done / std::ssize(slice.bytes);
      done += ts::kPacketBytes;
    });
  }
  return datagrams;
}

std::vector<Stream> sent_both_ways(const std::string& name, ByteView bytes) {
  std::vector<Datagram> slices;
  ts::ReplaySchedule schedule([&slices](Duration at, ByteView packets) {
    slices.push_back({at, {packets.begin(), packets.end()}});
  });
  schedule.add_all(bytes);
  schedule.flush();
  return {{name + ", bursts", in_bursts(slices)}, {name + ", even", evenly(slices)}};
}

}  // namespace

std::vector<Stream> generated_streams() {
  ts::TestStreamShape shape{.picture_bytes = 14'000, .keyframe_bytes = 70'000};
  std::vector<Stream> streams =
      sent_both_ways("generated", ts::joined(ts::TestStream(shape).frames(1200)));
  shape.mux_bps = 9e6;
  streams.push_back(
      sent_both_ways("generated CBR", ts::joined(ts::TestStream(shape).frames(1200))).back());
  return streams;
}

std::vector<Stream> streams_in_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::runtime_error("cannot open " + path);
  const Bytes bytes(std::istreambuf_iterator<char>(file), {});
  const std::string name = std::filesystem::path(path).stem();
  if (path.ends_with(".ts")) return sent_both_ways(name, bytes);

  Stream stream{.name = name};
  for (Reader reader(bytes); !reader.rest().empty();) {
    const Duration at{reader.take<std::int64_t>()};
    const ByteView datagram = reader.raw(reader.take<std::uint32_t>());
    stream.datagrams.push_back({at, {datagram.begin(), datagram.end()}});
  }
  return {stream};
}

}  // namespace lockstep::bench

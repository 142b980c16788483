#include "core/hls/player_tables.h"

#include <gtest/gtest.h>

#include <set>

#include "core/base/codec.h"
#include "core/hls/packager.h"
#include "core/hls/test_source.h"

namespace lockstep {
namespace {

constexpr std::uint16_t kProgram = 1000;
constexpr ts::Pid kFirstSoundPid = 0x200;

void put(Bytes& out, std::uint64_t value, unsigned size) {
  while (size-- > 0) out.push_back(value >> (8 * size));
}

Bytes section_of(std::uint8_t table, std::uint16_t id, const Bytes& body, size_t index = 0,
                 size_t last = 0) {
  Bytes section{table};
  put(section, 0xb000U | (body.size() + 9), 2);
  put(section, (std::uint64_t{id} << 24U) | 0xc10000U | (index << 8U) | last, 5);
  Writer(section).raw(body);
  return TestSource::with_crc(section);
}

/// Sends a made-up feed's pictures with tables of a random lawful shape.
class BroadcastMuxer {
 public:
  explicit BroadcastMuxer(std::uint64_t seed) : random_(seed) {
    pictures_.repeats_tables = false;
    pictures_.next();
    draw_tables();
  }

  void draw_tables() {
    pmt_pid = 0x1000 + random_.below(4);
    sounds = random_.chance(0.5) ? random_.below(3) : random_.below(45);
    every_ = random_.chance(0.2) ? 200 : 1 + random_.below(30);
    packets_at_once_ = random_.chance(0.5) ? 1000 : 2;
    packs_ = random_.chance(0.3);
    stuffs_with_adaptation_ = random_.chance(0.3);
    has_pcr_with_pmt = random_.chance(0.1);
    draw_pat();
    pmt_sections_ = {pmt()};
    if (random_.chance(0.2)) {
      pmt_sections_.insert(pmt_sections_.begin() + random_.below(2),
                           section_of(2, 1, {0xff, 0xff, 0xf0, 0}));
    }
    count_ = 0;
  }

  Frame next() {
    Frame picture = pictures_.next();
    if (count_++ % every_ == 0 && queue_.empty()) {
      queue(ts::kPatPid, pat_sections_);
      queue(pmt_pid, pmt_sections_);
    }
    for (size_t left = count_ == 1 ? 1000 : packets_at_once_; left > 0 && !queue_.empty(); --left) {
      Writer(picture.bytes).raw(queue_.front());
      queue_.pop_front();
    }
    return source_.sign(picture.bytes, picture.traits);
  }

  ts::Pid pmt_pid = 0;
  size_t sounds = 0;
  bool has_pcr_with_pmt = false;

 private:
  void draw_pat() {
    std::vector<std::uint32_t> entries;
    for (size_t other = random_.chance(0.5) ? 0 : random_.below(120); other > 0; --other) {
      entries.push_back((other << 16U) | 0xe000U | (other == 1 ? pmt_pid : 0x400 + other));
    }
    entries.insert(entries.begin() + random_.below(entries.size() + 1),
                   (kProgram << 16U) | 0xe000U | pmt_pid);
    if (random_.chance(0.5)) entries.insert(entries.begin(), 0xe010);
    std::vector<Bytes> bodies(random_.chance(0.7) ? 1 : 1 + random_.below(3));
    for (size_t index = 0; index < entries.size(); ++index) {
      put(bodies[index * bodies.size() / entries.size()], entries[index], 4);
    }
    pat_sections_.clear();
    for (const Bytes& body : bodies) {
      pat_sections_.push_back(section_of(0, 1, body, pat_sections_.size(), bodies.size() - 1));
    }
  }

  Bytes pmt() {
    Bytes body;
    put(body, 0xe000U | (has_pcr_with_pmt ? pmt_pid : TestSource::kVideoPid), 2);
    const size_t remarks = random_.chance(0.2) ? 2 + random_.below(200) : 0;
    put(body, 0xf000U | remarks, 2);
    if (remarks > 0) put(body, 0xa000U | (remarks - 2), 2);
    body.resize(4 + remarks, 0x1b);
    const size_t video_at = random_.below(sounds + 1);
    for (size_t index = 0; index <= sounds; ++index) {
      if (index == video_at) put(body, 0x1b'e100'f000, 5);
      if (index == sounds) break;
      const std::uint8_t type =
          std::array<std::uint8_t, 4>{0x0f, 0x03, 0x87, 0x06}.at(random_.below(4));
      body.push_back(type);
      put(body, ((kFirstSoundPid + index) << 16U) | 0xe000f000U | (type == 6 ? 9 : 6), 4);
      put(body, 0x0a04'656e6700, 6);
      if (type == 6) put(body, 0x6a0100, 3);
    }
    return section_of(2, kProgram, body);
  }

  void queue(ts::Pid pid, const std::vector<Bytes>& sections) {
    if (packs_) return queue_packed(pid, sections);
    for (const Bytes& section : sections) queue_packed(pid, {section});
  }

  /// Each section begins in the packet in which the one before it ends.
  void queue_packed(ts::Pid pid, const std::vector<Bytes>& sections) {
    Bytes all;
    std::set<size_t> starts;
    for (const Bytes& section : sections) {
      starts.insert(all.size());
      Writer(all).raw(section);
    }
    for (size_t at = 0; at < all.size();) {
      const bool with_pcr = at == 0 && pid == pmt_pid && has_pcr_with_pmt;
      const size_t room = with_pcr ? 175 : 183;
      const auto start = starts.lower_bound(at);
      const bool starts_unit = start != starts.end() && *start < at + room;
      Bytes payload = starts_unit ? Bytes{static_cast<std::uint8_t>(*start - at)} : Bytes{};
      const bool may_fill = !starts_unit && (start == starts.end() || *start > at + room);
      const size_t size = std::min(all.size() - at, room + (may_fill ? 1 : 0));
      Writer(payload).raw(ByteView(all).subspan(at, size));
      at += size;
      if (!stuffs_with_adaptation_) payload.resize(room + 1, 0xff);
      queue_packet(pid, payload, starts_unit, with_pcr);
    }
  }

  void queue_packet(ts::Pid pid, const Bytes& payload, bool starts_unit, bool with_pcr) {
    Bytes& packet = queue_.emplace_back();
    put(packet, 0x470000U | (starts_unit ? 0x4000U : 0U) | pid, 3);
    packet.push_back((payload.size() < 184 ? 0x30U : 0x10U) | (counters_[pid]++ & 0x0fU));
    if (payload.size() < 184) packet.push_back(183 - payload.size());
    if (payload.size() < 183) packet.push_back(with_pcr ? 0x10 : 0);
    if (with_pcr) put(packet, (count_ * 1500 << 15U) | 0x7e00U, 6);
    packet.resize(ts::kPacketBytes - payload.size(), 0xff);
    Writer(packet).raw(payload);
  }

  Random random_;
  TestSource pictures_;
  TestSource source_;
  std::vector<Bytes> pat_sections_;
  std::vector<Bytes> pmt_sections_;
  std::deque<Bytes> queue_;
  std::map<ts::Pid, unsigned> counters_;
  std::uint64_t count_ = 0;
  size_t every_ = 0;
  size_t packets_at_once_ = 0;
  bool packs_ = false;
  bool stuffs_with_adaptation_ = false;
};

/// Checks each PID's counters by the rules of MPEG-2 systems.
class CounterCheck {
 public:
  void add(const ts::Packet& packet) {
    Last& last = last_[packet.pid()];
    const bool is_free = last.packet.empty() || packet.discontinuity();
    const bool repeats = !is_free && ts::Packet(last.packet).counter() == packet.counter();
    if (repeats) {
      EXPECT_FALSE(last.repeats) << "PID " << packet.pid();
      EXPECT_TRUE(std::ranges::equal(last.packet, packet.bytes()) || ts::Packet(last.packet).pcr());
    } else if (!is_free) {
      EXPECT_EQ(packet.counter(), (ts::Packet(last.packet).counter() + 1) % 16)
          << "PID " << packet.pid();
    }
    last = {{packet.bytes().begin(), packet.bytes().end()}, repeats};
  }

 private:
  struct Last {
    Bytes packet;
    bool repeats = false;
  };
  std::map<ts::Pid, Last> last_;
};

/// A simple player takes each packet for a whole table, and the PAT's first entry for the program.
void expect_simple(const ts::Packet& packet, const BroadcastMuxer& muxer) {
  const ByteView section = ts::sole_section(packet).value_or(ByteView{});
  ASSERT_FALSE(section.empty());
  EXPECT_EQ(ts::section_crc(section), 0);
  EXPECT_EQ(section[7], 0);
  if (packet.pid() == ts::kPatPid) {
    EXPECT_EQ(ts::programs_in(section).at(0).number, kProgram);
    EXPECT_EQ(ts::programs_in(section).at(0).pid, muxer.pmt_pid);
    return;
  }
  const ts::ProgramMap map = ts::ProgramMap::of(section).value_or(ts::ProgramMap{});
  EXPECT_EQ(map.number, kProgram);
  EXPECT_GE(map.entries.size(), std::min<size_t>(muxer.sounds + 1, 31));
  const auto type = &ts::ProgramMap::Entry::type;
  EXPECT_LT(std::ranges::find(map.entries, 0x1b, type), std::ranges::find(map.entries, 0x87, type));
  for (const ts::ProgramMap::Entry& entry : map.entries) {
    if (entry.type == 6 && muxer.sounds < 19) {
      EXPECT_EQ(entry.descriptors.back()[0], 0x6a);
    }
  }
}

Bytes pictures_and_pcrs(ByteView packets) {
  Bytes kept;
  ts::for_each_packet(packets, [&](const ts::Packet& packet) {
    if (packet.pid() == TestSource::kVideoPid) Writer(kept).raw(packet.bytes());
    if (packet.pcr()) put(kept, packet.pcr().value_or(0), 8);
  });
  return kept;
}

TEST(PlayerTables, TablesOfAnyShapeBecomeSimpleAndKeepTheirCounters) {
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    BroadcastMuxer muxer(seed);
    Packager packager;
    Bytes sent;
    Bytes served;
    for (int count = 0; count <= 300; ++count) {
      const Frame frame = muxer.next();
      if (count < 300) Writer(sent).raw(frame.bytes);
      for (const Packager::WholePart& part : packager.add(frame).parts) {
        Writer(served).raw(part.bytes);
        if (part.name.part != 0) continue;
        EXPECT_EQ(ts::Packet(part.bytes).pid(), ts::kPatPid);
        EXPECT_EQ(ts::Packet(ByteView(part.bytes).subspan(188)).pid(), muxer.pmt_pid);
      }
    }
    EXPECT_TRUE(pictures_and_pcrs(served) == pictures_and_pcrs(sent));
    CounterCheck counters;
    ts::for_each_packet(served, [&](const ts::Packet& packet) {
      counters.add(packet);
      if (packet.pid() != TestSource::kVideoPid) expect_simple(packet, muxer);
    });
  }
}

TEST(PlayerTables, AStreamThatStartsAtAKeyframeHasTheWholeTablesWithRightCounters) {
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    BroadcastMuxer muxer(seed);
    for (int count = 0; count < 60; ++count) muxer.next();
    const Frame first = muxer.next();
    ts::Tables tables;
    ts::for_each_packet(first.opening, [&](const ts::Packet& packet) { tables.add(packet); });
    ASSERT_NE(tables.main_program(), nullptr);
    EXPECT_EQ(tables.main_program()->streams.size(), muxer.sounds + 1);
    Bytes stream = first.opening;
    Writer(stream).raw(first.bytes);
    for (int count = 0; count < 200; ++count) Writer(stream).raw(muxer.next().bytes);
    CounterCheck counters;
    ts::for_each_packet(stream, [&](const ts::Packet& packet) { counters.add(packet); });
  }
}

TEST(PlayerTables, EdgesThatMissFramesWhileTheTablesChangeGiveNoNameOtherBytes) {
  size_t compared = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    BroadcastMuxer muxer(seed);
    Random random(seed);
    Packager whole;
    Packager lossy;
    std::map<MediaName, Bytes> parts;
    for (int count = 0; count < 600; ++count) {
      if (random.chance(count % 60 == 0 ? 0.3 : 0.003)) muxer.draw_tables();
      const Frame frame = muxer.next();
      for (Packager::WholePart& part : whole.add(frame).parts)
        parts[part.name] = std::move(part.bytes);
      if (random.chance(frame.traits.keyframe ? 0.4 : 0.01)) continue;
      for (const Packager::WholePart& part : lossy.add(frame).parts) {
        ASSERT_TRUE(parts.at(part.name) == part.bytes) << seed << " " << part.name.to_string();
        ++compared;
      }
    }
  }
  EXPECT_GT(compared, 4000);
}

}  // namespace
}  // namespace lockstep

#pragma once

// For tests: a multiplex of several programs and languages, whose packets say what they carry.

#include <fmt/core.h>

#include <deque>
#include <map>

#include "core/base/codec.h"
#include "core/base/frame.h"
#include "core/base/random.h"
#include "core/marks/openings.h"

namespace lockstep {

class TestMultiplex {
 public:
  struct Track {
    ts::Pid pid = 0;
    std::uint8_t type = 0x0f;
    /// Empty if the track names none.
    std::string language;
  };
  struct Service {
    std::uint16_t number = 0;
    ts::Pid pmt_pid = 0;
    ts::Pid pcr_pid = 0;
    std::vector<Track> tracks;
  };
  static constexpr int kGroup = 25;
  static constexpr int kTablesEvery = 5;

  /// Program 1 has its clock on its Spanish sound.
  std::vector<Service> services{
      {1,
       0x40,
       0x103,
       {{0x100, 0x1b},
        {0x101, 0x0f, "eng"},
        {0x102, 0x0f, "fre"},
        {0x103, 0x0f, "spa"},
        {0x104, 0x86}}},
      {2, 0x41, 0x200, {{0x200, 0x1b}, {0x201, 0x0f, "eng"}, {0x202, 0x03}}}};
  /// Lengthens each track's entry.
  std::uint8_t padding = 0;
  /// Of a table's next packet following each other packet. Below 1, tables span frames.
  double table_chance = 1;

  explicit TestMultiplex(std::uint64_t seed = 1) : random_(seed) {}

  /// What a packet of that track has in its payload, and no other.
  static std::string label(const Service& service, const Track& track) {
    return fmt::format("<{} {} {}>", service.number, track.type, track.language);
  }

  /// A change of `services` shows in the packets once the next tables have been sent.
  Frame next() {
    const bool keyframe = number_ % kGroup == 0;
    Frame frame{.epoch = 1,
                .number = number_ + 1,
                .first_datagram = datagrams_,
                .first_packet = packets_,
                .stamp = static_cast<std::uint32_t>(number_ * 1800),
                .capture = FeedTime{number_ * 20ms},
                .traits{.keyframe = keyframe, .span = 20ms}};
    if (number_ % kTablesEvery == 0 && waiting_.empty()) queue_tables();
    while (number_ == 0 && !waiting_.empty()) send_table_packet(frame.bytes);
    for (std::uint64_t count = 4 + random_.below(20); count > 0; --count) {
      send_track_packet(frame.bytes);
      if (!waiting_.empty() && random_.chance(table_chance)) send_table_packet(frame.bytes);
    }
    frame.opening = openings_.add(frame.bytes, keyframe);
    if (!keyframe) frame.opening.clear();
    ++number_;
    datagrams_ += datagrams_for(frame.bytes.size());
    packets_ += frame.bytes.size() / ts::kPacketBytes;
    return frame;
  }

  /// Whether no table is on its way.
  [[nodiscard]] bool is_settled() const { return waiting_.empty(); }

 private:
  struct Waiting {
    Bytes packet;
    /// Its table ends in the packet.
    std::optional<Service> service;
  };

  static void put(Bytes& out, std::uint64_t value, unsigned size) {
    while (size-- > 0) out.push_back(value >> (8 * size));
  }

  void queue_section(ts::Pid pid, std::uint8_t table, std::uint16_t id, ByteView body) {
    Bytes section{table};
    put(section, 0xb000U | (body.size() + 9), 2);
    put(section, (std::uint64_t{id} << 24U) | 0xc10000U, 5);
    Writer(section).raw(body);
    put(section, ts::section_crc(section), 4);
    Bytes packets;
    ts::append_section(packets, pid, counters_[pid], section);
    ts::for_each_packet(packets, [this](const ts::Packet& packet) {
      waiting_.push_back({Bytes(packet.bytes().begin(), packet.bytes().end())});
    });
  }

  void queue_tables() {
    Bytes pat{0, 0, 0xe0, 0x10};
    for (const Service& service : services)
      put(pat, (unsigned{service.number} << 16U) | 0xe000U | service.pmt_pid, 4);
    queue_section(ts::kPatPid, 0, 7, pat);
    for (const Service& service : services) {
      Bytes pmt;
      put(pmt, (unsigned{service.pcr_pid} << 16U) | 0xe000f000U, 4);
      for (const Track& track : service.tracks) {
        Bytes descriptors{0x80, padding};
        descriptors.resize(2 + padding);
        if (!track.language.empty())
          Writer(descriptors).raw(bytes_of("\12\4" + track.language + '\0'));
        put(pmt, track.type, 1);
        put(pmt, (unsigned{track.pid} << 16U) | 0xe000f000U | descriptors.size(), 4);
        Writer(pmt).raw(descriptors);
      }
      queue_section(service.pmt_pid, 2, service.number, pmt);
      waiting_.back().service = service;
    }
  }

  void send_table_packet(Bytes& out) {
    Writer(out).raw(waiting_.front().packet);
    if (const auto& service = waiting_.front().service) on_air_[service->number] = *service;
    waiting_.pop_front();
  }

  void send_track_packet(Bytes& out) {
    const Service& service =
        std::next(on_air_.begin(), static_cast<int>(random_.below(on_air_.size())))->second;
    const Track& track = service.tracks[random_.below(service.tracks.size())];
    const bool has_pcr = track.pid == service.pcr_pid;
    const size_t end = out.size() + ts::kPacketBytes;
    put(out, (unsigned{ts::kSyncByte} << 16U) | track.pid, 3);
    put(out, (has_pcr ? 0x30U : 0x10U) | (counters_[track.pid]++ % 16), 1);
    if (has_pcr)
      put(out, (std::uint64_t{0x0710} << 48U) | ((packets_ + (end / ts::kPacketBytes)) << 15U), 8);
    Writer(out).raw(bytes_of(label(service, track)));
    out.resize(end, random_.below(0x20));
  }

  Random random_;
  Openings openings_;
  std::map<std::uint16_t, Service> on_air_;
  std::deque<Waiting> waiting_;
  std::map<ts::Pid, unsigned> counters_;
  FrameNumber number_ = 0;
  DatagramNumber datagrams_ = 0;
  std::uint64_t packets_ = 0;
};

}  // namespace lockstep

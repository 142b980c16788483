#pragma once

// Counts a stream's errors as ETSI TR 101 290 V1.4.1 defines them, and notes when its pictures
// stop. It goes by the letter of the standard, as an analyser does, and so has no say in which
// frames are played. The numbers in the comments are those of the standard's indicators.

#include <map>
#include <optional>

#include "core/ts/aligner.h"
#include "core/ts/leg_status.h"
#include "core/ts/tables.h"

namespace lockstep::io {

class StreamHealth {
 public:
  StreamHealth() = default;
  StreamHealth(const StreamHealth&) = delete;
  StreamHealth& operator=(const StreamHealth&) = delete;

  /// The stream's next bytes, cut anywhere.
  void add(LocalTime arrived, ByteView bytes);
  /// What follows is another stream.
  void restart();

  [[nodiscard]] const StreamErrors& errors() const { return errors_; }
  /// For how long the stream has run on since a picture was due, or since its start.
  [[nodiscard]] Duration time_without_pictures() const;
  /// Whether it has had pictures. A new sender's tables may say that it will have none.
  [[nodiscard]] bool has_had_pictures() const { return has_had_pictures_; }

 private:
  struct Track {
    std::optional<unsigned> counter;
    ts::LastPayload payload;
    bool was_repeated = false;
    ts::SectionReader sections;
    std::optional<ts::Ticks> dts;
  };
  /// What the tables say of a PID. The times are on `clock_`.
  struct Listed {
    bool is_pmt = false;
    bool is_pcr = false;
    std::optional<ts::Stream> stream;
    Duration table_at{};
    Duration packet_at{};
    Duration pts_at{};
    Duration pcr_at{};
    std::optional<ts::Ticks> pcr;
    /// The wait for the next PCR has been counted.
    bool lacks_pcr = false;

    /// Subtitles and data may rest for any time.
    [[nodiscard]] bool is_steady() const {
      return stream && (stream->video_codec() || (stream->is_audio && !stream->may_rest));
    }
  };

  void take_junk(size_t bytes);
  void take_packet(const ts::Packet& packet);
  void follow_tables();
  /// Returns whether the packet is no repeat.
  bool check_counter(Track& track, const ts::Packet& packet);
  void check_tables(Track& track, Listed* listed, const ts::Packet& packet);
  /// `pmt` is null unless the PID is a PMT's.
  void check_section(ts::Pid pid, Listed* pmt, std::uint8_t table, bool passes_crc);
  void check_stream(Listed& listed, const ts::Packet& packet);
  void check_pcr(Listed& listed, const ts::Packet& packet);
  void watch_pictures(Track& track, const Listed* listed, const ts::Packet& packet);
  void check_absences();
  /// Counts once for each `limit` that passes.
  void expect_within(Duration limit, Duration& seen_at, StreamError error);
  void count(StreamError error) { ++errors_[static_cast<size_t>(error)]; }

  ts::Aligner aligner_{[this](ByteView packets) {
                         junk_bytes_ = 0;
                         stride_ = aligner_.stride();
                         ts::for_each_packet(packets,
                                             [this](const auto& one) { take_packet(one); });
                       },
                       [this](ByteView junk) { take_junk(junk.size()); }};
  ts::Tables tables_;
  std::map<ts::Pid, Track> tracks_;
  std::map<ts::Pid, Listed> listed_;
  LocalTime arrived_ = kNever;
  /// How long the stream has run. An input that stops has an alarm of its own, and a network that
  /// holds packets back is no fault in the stream, so this stands still in a silence.
  Duration clock_{};
  /// Between packets; 0 before the first.
  size_t stride_ = 0;
  /// Since the last packet.
  size_t junk_bytes_ = 0;
  Duration pat_at_{};
  /// When a CAT must have come for the scrambled packets.
  std::optional<Duration> cat_due_;
  bool is_cat_settled_ = false;

  bool has_had_pictures_ = false;
  Duration picture_at_{};
  /// Between the last two pictures, by their stamps: slides may be seconds apart.
  Duration picture_step_{};
  StreamErrors errors_{};
};

}  // namespace lockstep::io

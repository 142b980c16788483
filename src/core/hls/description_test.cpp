#include "core/hls/description.h"

#include <gtest/gtest.h>

#include "core/base/codec.h"
#include "core/hls/test_source.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

using enum ts::VideoCodec;

Bytes unit_of(std::string_view hex) {
  Bytes unit{0, 0, 1};
  for (; !hex.empty(); hex.remove_prefix(2)) {
    unit.push_back(std::stoi(std::string(hex.substr(0, 2)), nullptr, 16));
  }
  return unit;
}

struct Header {
  ts::VideoCodec codec{};
  std::string_view hex;
  VideoFormat format;
};

/// x264, x265 and ffmpeg's MPEG-2 encoder wrote these. The formats are what they were asked for.
const std::vector<Header>& headers() {
  static const std::vector<Header> all{
      {kH264,
       "6742c02ada01e0089f97011000003e90001d4c00f1832a",
       {"avc1.42c02a", 1920, 1080, 60e3 / 1001, 0, 60e6}},
      // Interlaced, with a reference decoder.
      {kH264,
       "67640028acd94078044fde022000000300200000064c10000112a88003d09458601f162d96",
       {"avc1.640028", 1920, 1080, 25, 0, 30e6, 9e6, 4e6}},
      {kH264,
       "677a001fb6cd940d83de6fff0050003d6a12241280000003008000001e078c18cb",
       {"avc1.7a001f", 854, 480, 30, 18, 67.2e6}},
      {kH264,
       "67f40015919b282a33c7c5e022000003000200000300c81e2c5b2c",
       {"avc1.f40015", 322, 182, 50, 0, 19.2e6}},
      {kHevc,
       "42010101600000030090000003000003007ba003c08010e596566924caf0168080000003008000001904",
       {"hvc1.1.6.L123.90", 1920, 1080, 50, 0, 22e6}},
      // With two temporal layers and a reference decoder.
      {kHevc,
       "4201022220000003009000000300000300990000a001e020021c4d965652b2a5270bc05a81080102000007d2000"
       "1d4"
       "c0c128b0fc0000bebc200005f5e1700002faf0800017d78440",
       {"hvc1.2.4.H153.90", 3840, 2160, 60e3 / 1001, 16, 176e6, 50e6, 25e6}},
      {kHevc,
       "4201010408000003009d0800000300005ab006b201e9d4ed96566924caf0168080000003008000000cb04e4b2f0"
       "007"
       "a12000f42440",
       {"hvc1.4.10.L90.9D.08", 854, 482, 25, 0, 10.998e6, 2e6, 2e6}},
      {kMpeg2, "b32d0240130ea62380", {"mp4v.61", 720, 576, 25, 0, 15e6, 6e6, 1'835'008}},
      {kMpeg2, "b378043834ffffe018", {"mp4v.61", 1920, 1080, 30e3 / 1001, 0, 80e6, 0, 49'152}}};
  return all;
}

auto fields_of(const VideoFormat& format) {
  return std::tie(format.codec, format.width, format.height, format.frame_rate, format.transfer,
                  format.level_bps, format.promised_bps, format.buffer_bits);
}

TEST(VideoFormat, IsReadFromEncodersHeaders) {
  for (const auto& [codec, hex, expected] : headers()) {
    const Bytes stream = ts::joined({unit_of("09f0"), unit_of(hex), unit_of("68ee")});
    const VideoFormat format = VideoFormat::read(codec, stream).value_or(VideoFormat{});
    EXPECT_EQ(fields_of(format), fields_of(expected));
  }
}

TEST(VideoFormat, AHeaderThatIsCutShortGivesNothingFalse) {
  for (const auto& [codec, hex, whole] : headers()) {
    const Bytes unit = unit_of(hex);
    for (size_t size = 0; size < unit.size(); ++size) {
      const std::optional<VideoFormat> format =
          VideoFormat::read(codec, ByteView(unit).first(size));
      if (!format) continue;
      EXPECT_EQ(std::tie(format->width, format->height), std::tie(whole.width, whole.height));
      EXPECT_TRUE(format->promised_bps == 0 || format->promised_bps == whole.promised_bps);
    }
  }
}

TEST(VideoFormat, AnyBytesGiveAPictureOfSomeSizeOrNothing) {
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    const Header& header = headers()[random.below(headers().size())];
    Bytes unit = unit_of(header.hex);
    for (int change = 0; change < 3; ++change)
      unit[4 + random.below(unit.size() - 4)] = random.next();
    for (size_t more = random.below(200); more > 0; --more)
      unit.push_back(random.chance(0.5) ? 0 : random.next());
    const std::optional<VideoFormat> format = VideoFormat::read(header.codec, unit);
    ASSERT_TRUE(!format || (format->width > 0 && format->height > 0));
  }
}

/// A feed of 60 pictures a second, with one of the headers above in each keyframe.
class Encoder {
 public:
  explicit Encoder(const Header& header, std::optional<double> mux_bps = std::nullopt)
      : stream_({.keyframe_every = 60, .mux_bps = mux_bps}), header_(unit_of(header.hex)) {}

  /// Returns the highest rate of any of those seconds.
  double play(int seconds, size_t picture_bytes) {
    stream_.shape.picture_bytes = picture_bytes;
    double peak = 0;
    for (; seconds > 0; --seconds) {
      size_t bytes = 0;
      for (int picture = 0; picture < 60; ++picture) {
        Bytes frame = stream_.next_frame();
        if (picture == 0) {
          const auto data = ts::pes_start(ts::Packet(frame)).value_or(ts::PesStart{}).data;
          std::ranges::copy(ts::joined({header_, unit_of("6588")}),
                            frame.begin() + (data.data() - frame.data()));
        }
        bytes += frame.size();
        describer.add(source_.sign(frame, {.keyframe = picture == 0, .span = Duration{1s} / 60}));
      }
      peak = std::max(peak, 8 * static_cast<double>(bytes));
    }
    return peak;
  }

  [[nodiscard]] BandwidthMeter::Rates rates() const { return describer.description().rates; }

  Describer describer;

 private:
  ts::TestStream stream_;
  TestSource source_;
  Bytes header_;
};

TEST(Describer, NamesTheTracks) {
  Encoder encoder(headers()[0]);
  encoder.play(2, 100);
  const FeedDescription description = encoder.describer.description();
  EXPECT_EQ(description.video.name, "H.264");
  EXPECT_EQ(description.video.codec, "avc1.42c02a");
  EXPECT_EQ(description.sound.name, "AAC");
  EXPECT_EQ(description.frame_rate, 60e3 / 1001);
}

TEST(Describer, ASlateNeverSetsTheBandwidth) {
  Encoder encoder(headers()[0]);
  encoder.play(40, 60);
  const BandwidthMeter::Rates told = encoder.rates();
  const double needed = encoder.play(32, 8000);
  EXPECT_GT(told.peak_bps, needed);
  EXPECT_GT(told.average_bps, needed);

  // The match does, and then its own rate is remembered through the next slate.
  encoder.play(20, 60);
  EXPECT_GT(encoder.rates().peak_bps, needed);
  EXPECT_LT(encoder.rates().peak_bps, 1.25 * needed);
  EXPECT_NEAR(encoder.rates().average_bps, needed, 0.1 * needed);
}

TEST(Describer, ARateThatIsPromisedOrConstantIsKnownAtOnce) {
  Encoder promising(headers()[1]);
  promising.play(3, 60);
  EXPECT_GT(promising.rates().peak_bps, 9e6);
  EXPECT_LT(promising.rates().peak_bps, 11e6);
  Encoder padding(headers()[0], 5e6);
  padding.play(3, 60);
  EXPECT_NEAR(padding.rates().peak_bps, 5e6, 0.05e6);
}

TEST(Describer, EdgesAgreeOnTheLagOfTheSoundWhateverTheyMissed) {
  // The sound is held back for 20 pictures and sent in a lump, as ffmpeg does.
  ts::TestStream stream({.picture_bytes = 100, .keyframe_bytes = 100, .keyframe_every = 60});
  TestSource source;
  Describer steady;
  Describer troubled;
  Random random(1);
  Bytes held;
  for (int picture = 0; picture < 3600; ++picture) {
    Bytes bytes;
    ts::for_each_packet(stream.next_frame(), [&](const ts::Packet& packet) {
      Writer(packet.pid() == ts::TestStream::kAudioPid ? held : bytes).raw(packet.bytes());
    });
    if (picture % 20 == 19) Writer(bytes).raw(std::exchange(held, {}));
    const Frame frame =
        source.sign(bytes, {.keyframe = picture % 60 == 0, .span = Duration{1s} / 60});
    steady.add(frame);
    if (picture % 600 == 0) troubled = {};
    if (picture % 600 > 45 && random.chance(0.9)) troubled.add(frame);
    if (picture % 600 < 240) continue;
    ASSERT_EQ(troubled.description().sound_lag, steady.description().sound_lag) << picture;
    ASSERT_NEAR(to_ms(steady.description().sound_lag), 316.7, 0.1);
  }
}

}  // namespace
}  // namespace lockstep

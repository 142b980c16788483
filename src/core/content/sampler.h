#pragma once

// Cuts a small sample out of a source's input, for a decoder to look at: a keyframe with the next
// few pictures, and a second or two of each sound track. It reads nothing until one is asked for,
// so a decoder that is slow or absent costs the feed nothing.

#include "core/ts/aligner.h"
#include "core/ts/keyframe_finder.h"

namespace lockstep {

struct ContentSample {
  /// A loop brings the same keyframe again, so only those after it show that it is no still.
  static constexpr size_t kPictures = 4;

  LocalTime taken_at{};
  bool is_slate = false;
  /// A transport stream.
  Bytes bytes;
  /// Nothing if no picture came that can be decoded alone.
  std::optional<ts::Pid> video;
  std::vector<ts::Pid> sounds;
  /// Sound that the tables list, and of which no packet came.
  std::vector<ts::Pid> absent_sounds;
};

class ContentSampler {
 public:
  ContentSampler() = default;
  ContentSampler(const ContentSampler&) = delete;
  ContentSampler& operator=(const ContentSampler&) = delete;

  /// The stream's next bytes, cut anywhere.
  void add(LocalTime now, ByteView bytes);
  /// What follows does not join what came before.
  void note_break();
  void note_slate(bool is_slate) { is_slate_ = is_slate; }

  /// Begins a sample unless one is under way, and returns that once it is whole.
  std::optional<ContentSample> poll();

 private:
  struct Sound {
    Bytes packets;
    /// Up to the end of its last whole PES packet.
    size_t whole = 0;
    bool has_come = false;
  };
  struct Draft {
    ts::Tables tables;
    /// When the tables were whole.
    LocalTime begun_at = kNever;
    std::optional<ts::Stream> video;
    std::optional<ts::KeyframeFinder> finder;
    Bytes pictures;
    size_t whole_pictures = 0;
    std::map<ts::Pid, Sound> sounds;
  };

  void take_packet(const ts::Packet& packet);
  void take_video(const ts::Packet& packet);
  void follow_tables();

  LocalTime now_ = kLongAgo;
  bool is_slate_ = false;
  std::optional<Draft> draft_;
  ts::Aligner aligner_{[this](ByteView packets) {
                         ts::for_each_packet(packets,
                                             [this](const auto& one) { take_packet(one); });
                       },
                       [](ByteView /*junk*/) {}};
};

}  // namespace lockstep

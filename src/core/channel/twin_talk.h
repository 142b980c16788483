#pragma once

// When a host tells its twins how its channel stands, and what they have last told it. It speaks
// at every change and once a second, so twins cannot stay apart without knowing
// (journal/twins-compare.md).

#include <map>

#include "core/egress/channel_numbering.h"
#include "core/hls/channel_marks.h"

namespace lockstep {

/// How far the dates of a turn's feed are ahead of those of the feed before it.
struct DateLead {
  Turn turn;
  Duration lead{};

  static auto fields(auto& self) { return std::tie(self.turn, self.lead); }
};

/// Of one host's lanes, or of all its twins' together.
struct ChannelWords {
  std::vector<ChannelNumbering::Word> numbers;
  std::vector<ChannelMarks::Leads> marks;
  std::vector<DateLead> dates;
  /// It has heard no twin lately, and would like an answer at once.
  bool asks = false;

  static auto fields(auto& self) {
    return std::tie(self.numbers, self.marks, self.dates, self.asks);
  }
};

class TwinTalk {
 public:
  void hear(LocalTime now, const std::string& twin, ByteView note);
  [[nodiscard]] bool is_time_to_speak(LocalTime now) const { return now >= speak_at_; }
  /// The note to send, if one is due. A host that `has_frames` has lately been in touch with a
  /// server.
  std::optional<Bytes> speak(LocalTime now, ChannelWords own, bool has_frames);

  [[nodiscard]] const ChannelWords& heard() const { return all_; }
  /// Whether a twin may have begun a turn that it has not yet told of.
  [[nodiscard]] bool may_answer() const;
  [[nodiscard]] std::optional<std::string> trouble() const;

 private:
  struct Heard {
    LocalTime at{};
    ChannelWords words;
  };

  void gather();
  void compare(const ChannelWords& own, Duration passed);

  std::map<std::string, Heard> heard_;
  ChannelWords all_;
  LocalTime heard_at_ = kLongAgo;
  LocalTime speak_at_ = kLongAgo;
  LocalTime repeat_at_ = kLongAgo;
  Bytes said_;
  int repeats_left_ = 0;
  // For how long, while it had frames: it has heard no twin, has been unsure of its numbers, and
  // has had another turn than a twin.
  Duration unheard_{};
  Duration unsure_{};
  Duration apart_{};
  std::string twins_feed_;
};

}  // namespace lockstep

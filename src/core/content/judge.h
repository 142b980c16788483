#pragma once

// Says when a feed's picture is black or frozen, or a sound track silent. It sees only samples, so
// it speaks only when several in a row agree.

#include <map>
#include <string>
#include <vector>

#include "core/base/event.h"
#include "core/ts/packet.h"

namespace lockstep {

/// What a decoder made of a ContentSample.
struct DecodedSample {
  static constexpr size_t kWidth = 160;
  static constexpr size_t kHeight = 90;

  LocalTime taken_at{};
  /// Pictures of that size, one after another, from 0 for black to 255 for white.
  Bytes brightness;
  /// Each track's loudest, of 32,768.
  std::map<ts::Pid, int> peaks;
};

class ContentJudge {
 public:
  explicit ContentJudge(EventSink& events) : events_(events) {}

  void add(const DecodedSample& sample);
  /// Ends every alarm, as when the feed is off air or has not been seen for long.
  void forget();
  [[nodiscard]] std::vector<std::string> troubles() const;

 private:
  struct Spell {
    LocalTime since{};
    int samples = 0;
    bool is_alarm = false;
  };

  EventSink& events_;
  /// The first picture since anything moved, so that a slow change adds up.
  Bytes still_;
  /// By the words of their alarms.
  std::map<std::string, Spell> spells_;
};

}  // namespace lockstep

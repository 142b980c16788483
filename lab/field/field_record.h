#pragma once

// What one machine saw of a run. It is written as it happens, so it outlives a power cut.

#include <filesystem>
#include <fstream>
#include <mutex>

#include "core/base/codec.h"
#include "lab/check/sighting.h"
#include "lab/field/time_transfer.h"
#include "lab/real/stall_meter.h"

namespace lockstep::lab {

// Every TrueTime below is on the machine's own `clock`, before the correction that its samples
// give.

struct RecordHead {
  std::string node;
  TrueClock clock;
  TrueTime booted{};

  static auto fields(auto& self) {
    return std::tie(self.node, self.clock.zero, self.clock.date_at_zero, self.booted);
  }
};

/// One that a source was sent, or that an edge output.
struct SeenFrame {
  Sighting frame;
  /// At a source: how late its encoder was.
  Duration slack{};
  std::uint16_t feed = 0;

  static auto fields(auto& self) { return std::tie(self.frame, self.slack, self.feed); }
};

/// The same, of frames that were exactly the scenario's and came in its order (frame_series.h).
struct FrameSeries {
  std::uint16_t feed = 0;
  /// Counted from the encoder's first frame.
  std::uint32_t first = 0;
  /// Of the first, after the scenario's time for it.
  Duration delay{};
  Bytes timings;
  /// The frame that came next, if no series could hold it.
  std::optional<SeenFrame> stray;

  static auto fields(auto& self) {
    return std::tie(self.feed, self.first, self.delay, self.timings, self.stray);
  }
};

/// One of the machine's processors did not run an idle timer.
struct Stall {
  /// Shorter ones are only counted.
  static constexpr Duration kShortest = 4ms;

  TrueTime ended{};
  Duration length{};

  static auto fields(auto& self) { return std::tie(self.ended, self.length); }
};

struct LoggedLine {
  TrueTime when{};
  std::string text;

  static auto fields(auto& self) { return std::tie(self.when, self.text); }
};

/// Running totals, and proof that the machine was alive.
struct Pulse {
  TrueTime when{};
  Usage usage;
  Stalls stalls;
  /// In measured time, like `usage.bytes_sent`.
  std::uint64_t bytes_received = 0;
  /// 0 while the node is not running.
  std::uint32_t resident_kb = 0;

  static auto fields(auto& self) {
    return std::tie(self.when, self.usage.bytes_sent, self.usage.cpu, self.usage.peak_memory_mb,
                    self.usage.busiest_thread, self.usage.busiest_thread_at_peak, self.stalls,
                    self.bytes_received, self.resident_kb);
  }
};

/// A node's process ended by itself.
struct Crash {
  TrueTime when{};
  std::int32_t exit_code = 0;

  static auto fields(auto& self) { return std::tie(self.when, self.exit_code); }
};

/// Between one boot of a machine and the next.
struct FieldRecord {
  RecordHead head;
  std::vector<TimeSample> samples;
  std::vector<FrameSeries> series;
  std::vector<LoggedLine> lines;
  std::vector<Pulse> pulses;
  std::vector<Crash> crashes;
  std::vector<Stall> stalls;
  /// Not in the file: SeriesReader makes them of `series`.
  std::vector<SeenFrame> frames;

  /// An entry's tag in the file is its list's place here.
  auto lists() { return std::tie(samples, series, lines, pulses, crashes, stalls); }
  [[nodiscard]] Pulse last_pulse() const {
    return pulses.empty() ? Pulse{head.booted} : pulses.back();
  }
};

/// Reads as far as the entries are whole. Throws if it is not a record of this version.
FieldRecord read_record(const std::filesystem::path& file);

/// Any thread may call it.
class RecordWriter {
 public:
  /// Throws if the file exists or cannot be made.
  RecordWriter(const std::filesystem::path& file, const RecordHead& head);

  template <class Entry>
  void add(const Entry& entry) {
    append(encode(tag_of<Entry>(), entry));
  }
  /// Throws if the disk is full.
  void flush();

 private:
  template <class Entry, std::uint8_t Place = 0>
  static constexpr std::uint8_t tag_of() {
    using List = std::tuple_element_t<Place, decltype(FieldRecord().lists())>;
    if constexpr (std::is_same_v<List, std::vector<Entry>&>) {
      return Place;
    } else {
      return tag_of<Entry, Place + 1>();
    }
  }

  void append(ByteView bytes);

  std::ofstream file_;
  std::mutex mutex_;
  Bytes pending_;
};

}  // namespace lockstep::lab

// How often a fault on a raw UDP input gets past the source, and how often the source blames a good
// frame. Each stream runs through the framer in virtual time, with one fault every second or so.
//   input-bench FAULTS [FILE...]

#include <fmt/core.h>

#include <iostream>
#include <unordered_map>

#include "bench/input/streams.h"
#include "core/ts/test_stream.h"

namespace lockstep::bench {
namespace {

/// Before each fault, unless the stream is too short for that.
constexpr Duration kRest = 1s;
constexpr Duration kLongestDelay = 150ms;

struct Fault {
  std::string_view name;
  enum class Kind : std::uint8_t { kLose, kDelay, kRepeat } kind;
  /// How many datagrams are lost, or overtake the one that is delayed or repeated.
  size_t least;
  size_t most;
};

constexpr std::array kFaults{
    Fault{"lose 1", Fault::Kind::kLose, 1, 1}, Fault{"lose 2-20", Fault::Kind::kLose, 2, 20},
    Fault{"lose 21-400", Fault::Kind::kLose, 21, 400}, Fault{"delay", Fault::Kind::kDelay, 1, 20},
    Fault{"repeat", Fault::Kind::kRepeat, 0, 20}};

struct Arrival {
  Duration at;
  ByteView bytes;
};

struct Tally {
  size_t faults = 0;
  /// Frames that passed with a broken picture, or again, or out of order.
  size_t wrong_pictures = 0;
  /// Frames that passed with a whole picture, and other packets missing or added. Null packets
  /// do not count.
  size_t wrong_others = 0;
  size_t good_skipped = 0;
};

std::vector<Arrival> arrivals_of(const Stream& stream) {
  std::vector<Arrival> arrivals;
  arrivals.reserve(stream.datagrams.size());
  for (const Datagram& datagram : stream.datagrams) {
    arrivals.push_back({datagram.at - stream.datagrams[0].at, datagram.bytes});
  }
  return arrivals;
}

std::vector<Arrival> with_faults(const std::vector<Arrival>& clean, const Fault& fault,
                                 Random& random, size_t& faults) {
  std::vector<Arrival> arrivals;
  size_t at = 0;
  const auto pass = [&](size_t end) {
    for (; at < std::min(end, clean.size()); ++at) arrivals.push_back(clean[at]);
  };
  const auto index_at = [&](Duration time) {
    return static_cast<size_t>(std::ranges::lower_bound(clean, time, {}, &Arrival::at) -
                               clean.begin());
  };
  const Duration rest = std::min(kRest, clean.back().at / 3);
  while (at < clean.size()) {
    const size_t earliest = index_at(clean[at].at + rest);
    pass(earliest + random.below(1 + index_at(clean[at].at + 2 * rest) - earliest));
    const size_t count = fault.least + random.below(1 + fault.most - fault.least);
    // A fault in the last frames would be mistaken for the stream's end.
    if (at + count >= index_at(clean.back().at - 200ms)) break;
    ++faults;
    const ByteView moved = clean[at].bytes;
    if (fault.kind == Fault::Kind::kLose) {
      at += count;
      continue;
    }
    const size_t end = std::min(at + 1 + count, index_at(clean[at].at + kLongestDelay));
    if (fault.kind == Fault::Kind::kDelay) ++at;
    pass(end);
    arrivals.push_back({arrivals.back().at, moved});
  }
  pass(clean.size());
  return arrivals;
}

std::vector<ts::FrameCollector::Cut> cut(const std::vector<Arrival>& arrivals) {
  ts::TestFramer test;
  const LocalTime start = test.now;
  test.framer.handle_restart(start);
  for (const Arrival& arrival : arrivals) {
    test.wait_until(start + arrival.at);
    test.send(arrival.bytes, arrival.bytes.size());
  }
  test.finish();
  return std::move(test.cuts);
}

/// Knows the frames of a stream that arrived whole.
class Judge {
 public:
  explicit Judge(const std::vector<ts::FrameCollector::Cut>& cuts) {
    const ts::Packet middle(cuts[cuts.size() / 2].bytes);
    video_pid_ = middle.pid();
    for (size_t place = 0; place < cuts.size(); ++place) {
      frames_.emplace(hash(cuts[place].bytes, false), place);
      pictures_.emplace(hash(cuts[place].bytes, true), place);
    }
  }

  void judge(const std::vector<ts::FrameCollector::Cut>& cuts, Tally& tally) const {
    std::optional<size_t> last;
    for (const ts::FrameCollector::Cut& frame : cuts) {
      const bool is_good = frames_.contains(hash(frame.bytes, false));
      if (frame.traits.damaged) {
        tally.good_skipped += is_good ? 1 : 0;
        continue;
      }
      if (const size_t picture = hash(frame.bytes, true); picture != 0) {
        const auto known = pictures_.find(picture);
        if (known == pictures_.end() || known->second <= last) {
          ++tally.wrong_pictures;
          continue;
        }
        last = known->second;
      }
      tally.wrong_others += is_good ? 0 : 1;
    }
  }

 private:
  [[nodiscard]] size_t hash(ByteView frame, bool picture_only) const {
    size_t sum = 0;
    ts::for_each_packet(frame, [&](const ts::Packet& packet) {
      const bool in_picture = packet.pid() == video_pid_ && packet.has_payload();
      if (picture_only ? !in_picture : packet.pid() == ts::kNullPid) return;
      sum = (sum * 31) + std::hash<std::string_view>{}(text_of(packet.bytes()));
    });
    return sum;
  }

  ts::Pid video_pid_;
  std::unordered_map<size_t, size_t> frames_;
  std::unordered_map<size_t, size_t> pictures_;
};

void measure(const Stream& stream, size_t faults) {
  const std::vector<Arrival> clean = arrivals_of(stream);
  const std::vector<ts::FrameCollector::Cut> cuts = cut(clean);
  const Judge judge(cuts);
  Tally unharmed;
  judge.judge(cuts, unharmed);
  fmt::print("{:34} {:>2}/{:<5}", stream.name, unharmed.good_skipped, cuts.size());
  for (const Fault& fault : kFaults) {
    Tally tally;
    Random random(1);
    // A short stream may have no room for a long fault.
    for (size_t passes = 0; tally.faults < faults && passes < 4 * faults; ++passes) {
      judge.judge(cut(with_faults(clean, fault, random, tally.faults)), tally);
    }
    fmt::print(" |{:5} {:3} {:3} {:4}", tally.faults, tally.wrong_pictures, tally.wrong_others,
               tally.good_skipped);
  }
  std::cout << std::endl;  // NOLINT(performance-avoid-endl): a stream takes a while.
}

}  // namespace
}  // namespace lockstep::bench

int main(int argc, char** argv) try {
  using namespace lockstep::bench;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.empty()) throw std::runtime_error("usage: input-bench FAULTS [FILE...]");
  const size_t faults = std::stoul(words[0]);
  fmt::print(
      "For each fault: how many, then frames that passed with a wrong picture, frames that\n"
      "passed with only other PIDs wrong, and good frames skipped.\n{:34} {:8}",
      "stream", "no fault");
  for (const Fault& fault : kFaults) fmt::print(" | {:17}", fault.name);
  fmt::print("\n");
  if (words.size() == 1) {
    for (const Stream& stream : generated_streams()) measure(stream, faults);
  }
  for (size_t i = 1; i < words.size(); ++i) {
    for (const Stream& stream : streams_in_file(words[i])) measure(stream, faults);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}

#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "lab/check/sighting.h"

namespace lockstep::lab {

struct AudiencePlan {
  struct Edge {
    Address address;
    std::uint64_t viewers = 0;
  };

  /// A viewer whose edge fails it goes to another of these, and carries on where it was.
  std::vector<Edge> edges;
  /// Empty if the edges are open.
  std::string token;
  double fps = 60;
  /// So many take the continuous stream, and the rest low-latency HLS.
  double stream_share = 0.2;
  /// Everyone arrives within this time of the start.
  Duration rush = 3s;
  /// Then each viewer leaves after a random time, and a new one comes.
  Duration mean_stay = 60s;
  unsigned threads = 2;
  std::uint64_t seed = 1;
};

struct AudienceReport {
  std::uint64_t visits = 0;
  std::uint64_t bytes = 0;
  /// Summed over the viewers.
  Duration watched{};
  Duration stalled{};
  /// How often a player's buffer ran dry.
  std::uint64_t stalls = 0;
  /// Parts that a playlist marked as gaps.
  std::uint64_t gaps = 0;
  /// Requests that were refused, cut short or not answered.
  std::uint64_t failures = 0;
  Duration slowest_start{};

  /// Frames that the encoder never sent or that came out of order, parts with frames missing, and
  /// names that had two contents. Any of these breaks a promise.
  std::uint64_t wrong = 0;
  std::string first_wrong;

  /// For Report::extras.
  [[nodiscard]] std::map<std::string, double> figures() const;
};

/// Viewers who watch over HTTP as players do, from construction until finish().
class Audience {
 public:
  explicit Audience(AudiencePlan plan);
  ~Audience();
  Audience(const Audience&) = delete;
  Audience& operator=(const Audience&) = delete;

  /// Everyone leaves. Call it while the edges still play, or their end counts as a stall.
  void stop();

  /// Stops, and checks all that was received against the frames that were `sent`: each encoder's
  /// in order, one encoder after the other.
  AudienceReport finish(std::span<const Sighting> sent);

 private:
  class Stand;

  AudiencePlan plan_;
  std::vector<std::unique_ptr<Stand>> stands_;
};

}  // namespace lockstep::lab

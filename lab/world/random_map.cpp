#include "lab/world/random_map.h"

#include <algorithm>
#include <numbers>

#include "lab/world/scenario_text.h"

namespace lockstep::lab {
namespace {

constexpr double kSeconds = 50;

class MapWriter : ScenarioText {
 public:
  explicit MapWriter(std::uint64_t seed)
      : ScenarioText(Random(mix(seed) + stable_hash("maps"))), seed_(seed) {}

  std::string write() {
    place_nodes();
    line("# A random map, made from its seed.\nseconds = {}\nseed = {}", kSeconds, seed_);
    line("latency_ms = {:.0f}", between(400, 600));
    write_feed();
    write_hosts();
    for (size_t one = 0; one < regions_.size(); ++one) {
      for (size_t other = one; other < regions_.size(); ++other) {
        write_path(regions_[one], regions_[other]);
      }
    }
    const double turn = kSeconds / static_cast<double>(relays_.size());
    for (double at = 0; const std::string& relay : relays_) {
      fault(at + between(1, 2), "kill", relay, 3);
      at += turn;
    }
    return text();
  }

 private:
  struct Region {
    std::string name;
    /// On the globe, in radians.
    double latitude = 0;
    double longitude = 0;
    std::uint64_t relays = 0;
    std::uint64_t edges = 0;
  };

  void place_nodes() {
    regions_.resize(3 + below(4));
    for (char name = 'a'; Region & region : regions_) {
      region = {.name = std::string(1, name++),
                .latitude = between(-0.7, 1),
                .longitude = between(0, 2 * std::numbers::pi),
                .edges = 1};
    }
    // Relays are spread over the regions before any has two.
    for (const size_t relays = 2 + below(5); relays_.size() < relays;) {
      Region& region = regions_[relays_.size() % regions_.size()];
      relays_.push_back(fmt::format("{}-relay-{}", region.name, region.relays++));
    }
    edges_ = 12 + below(19);
    for (size_t placed = regions_.size(); placed < edges_; ++placed) {
      ++regions_[below(regions_.size())].edges;
    }
  }

  void write_feed() {
    mbps_ = one_of<double>({4, 8, 8});
    const int fps = one_of<int>({25, 30, 50, 60, 60, 60});
    line("\n[feed]\nmbps = {}\nfps = {}", mbps_, fps);
    line("keyframe_every = {}", fps * one_of<int>({1, 1, 2}));
    line("keyframe_weight = {:.1f}\nsize_spread = {:.2f}", span(3, 12), between(0.1, 0.35));
    line("\n[clocks]\noffset_ms = [-2000, 2000]\ndrift_ppm = [-50, 50]");
  }

  /// Uplinks have from a little less room than those of the scenario `tight` to four times as much.
  void write_hosts() {
    const auto relays = static_cast<double>(relays_.size());
    line("\n[source]\nregion = \"{}\"", one_of(regions_).name);
    line("uplink_mbps = {:.0f}", relays * mbps_ * span(2.5, 12));
    const double children = (static_cast<double>(edges_) / (relays - 1)) + 1;
    for (const Region& region : regions_) {
      line("\n[[region]]\nname = \"{}\"\nrelays = {}\nedges = {}", region.name, region.relays,
           region.edges);
      line("relay_uplink_mbps = {:.0f}", children * mbps_ * span(5, 24));
    }
  }

  /// Round trips between regions run from 80 to 380 ms with the distance, and routes wander.
  void write_path(const Region& one, const Region& other) {
    line("\n[[path]]\nbetween = [\"{}\", \"{}\"]", one.name, other.name);
    line("asymmetry = [-0.05, 0.05]\njitter_ms = 2");
    if (&one == &other) {
      line("rtt_ms = [10, {:.0f}]\nloss = [0.005, 0.03]", between(30, 80));
      return;
    }
    const double cosine = (std::sin(one.latitude) * std::sin(other.latitude)) +
                          (std::cos(one.latitude) * std::cos(other.latitude) *
                           std::cos(one.longitude - other.longitude));
    const double distance = std::acos(std::clamp(cosine, -1.0, 1.0)) / std::numbers::pi;
    const double longest = std::clamp(420 * distance * between(0.9, 1.3), 100.0, 380.0);
    line("rtt_ms = [{:.0f}, {:.0f}]\nloss = [0.03, 0.07]", 0.8 * longest, longest);
    line("burst = {{ loss = 0.3, ms = 500, every_s = 20 }}");
  }

  std::uint64_t seed_;
  std::vector<Region> regions_;
  std::vector<std::string> relays_;
  size_t edges_ = 0;
  double mbps_ = 0;
};

}  // namespace

std::string random_map(std::uint64_t seed) { return MapWriter(seed).write(); }

}  // namespace lockstep::lab

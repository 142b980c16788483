#pragma once

#include <fmt/format.h>

#include <cmath>

#include "app/doctor/diagnosis.h"
#include "core/base/frame.h"

namespace lockstep {

/// Turns facts into findings. The checks are in the files named below.
class Examination {
 public:
  explicit Examination(const Facts& facts);
  std::vector<Finding> run() &&;

 private:
  using enum Verdict;

  // host_checks.cpp
  void check_key();
  void check_buffers();
  void check_cards();
  void check_timer();
  // path_checks.cpp
  void check_reach();
  void explain_silence(const Visit& visit);
  void check_packet_size();
  // line_checks.cpp
  void check_lines();
  // supply_checks.cpp
  /// The nodes that this one could take the feed from, best first.
  [[nodiscard]] std::vector<const Visit*> possible_parents() const;
  void check_feeds();
  void check_parents();
  /// Whether a relay that nobody asks for the feed could draw it.
  [[nodiscard]] bool has_spare_relay() const;
  void check_backup(const std::vector<const Visit*>& parents);
  void check_downlink();
  void check_capacity();
  // clock_checks.cpp
  void check_clock();
  void check_running_clock(const ClockStatus& clock);

  template <class... Args>
  void say(Verdict verdict, std::string_view topic, fmt::format_string<Args...> format,
           Args&&... args) {
    findings_.push_back({verdict, topic, fmt::format(format, std::forward<Args>(args)...)});
  }
  static long whole_ms(Duration span) { return std::lround(to_ms(span)); }

  [[nodiscard]] Role role() const { return facts_.certificate.role; }
  [[nodiscard]] bool is_self(const Visit& visit) const {
    return visit.name() == facts_.certificate.name;
  }
  /// By the running node's verdict. Such a line drops large probes, whatever its MTU.
  [[nodiscard]] bool is_line_full() const;
  /// The nearest node that knows the source's date.
  [[nodiscard]] const Visit* date_reference() const;

  const Facts& facts_;
  /// Nearest first. The first includes this node, if it runs as a relay or source.
  std::vector<const Visit*> reached_;
  std::vector<const Visit*> others_;
  Duration latency_;
  double feed_bps_ = 0;
  std::vector<Finding> findings_;
};

}  // namespace lockstep

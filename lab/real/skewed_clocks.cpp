#include "lab/real/skewed_clocks.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

#include "lab/real/child_process.h"
#include "os/net/file_descriptor.h"

namespace lockstep::lab {
namespace {

constexpr double kPpm = 1e-6;

SharedClock* map_new_file(const std::filesystem::path& path) {
  const FileDescriptor file(
      checked(open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), path.string()));
  checked(ftruncate(file.get(), sizeof(SharedClock)), path.string());
  void* mapping =
      mmap(nullptr, sizeof(SharedClock), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  checked(mapping == MAP_FAILED ? -1 : 0, path.string());
  return new (mapping) SharedClock();
}

std::int64_t count(auto time) { return time.time_since_epoch().count(); }

}  // namespace

SkewedClocks::SkewedClocks(const std::filesystem::path& file, const TrueClock& clock)
    : file_(absolute(file)), clock_(clock), shared_(map_new_file(file_)) {}

SkewedClocks::~SkewedClocks() { munmap(shared_, sizeof(SharedClock)); }

std::vector<std::string> SkewedClocks::environment() const {
  std::string libraries = beside_this_program("lockstep-lab-clocks.so");
  // It comes first, so that the clocks which it skews are those that the lab itself reads.
  if (const char* ours = std::getenv("LD_PRELOAD")) (libraries += ':') += ours;
  return {"LD_PRELOAD=" + libraries, std::string(kClockFileVariable) + "=" + file_.string(),
          std::string("ASAN_OPTIONS=") + kPreloadAsanOptions};
}

void SkewedClocks::boot(const ClockDraw& draw) {
  disciplined_ = draw.disciplined;
  const LocalTime now = local_now();
  const double drift = draw.drift_ppm * kPpm;
  const UtcTime date = clock_.date(clock_.at(now)) + draw.date_offset;
  shared_->store({.oscillator = {count(now), count(now + draw.oscillator_offset), drift},
                  .date = {count(now), count(date), disciplined_ ? 0 : drift}});
}

void SkewedClocks::step_date(Duration step) {
  ClockLines lines = shared_->load();
  lines.date.reading_at_anchor += step.count();
  shared_->store(lines);
}

double SkewedClocks::set_drift(double drift_ppm) {
  ClockLines lines = shared_->load();
  const double before = lines.oscillator.drift / kPpm;
  const std::int64_t now = count(local_now());
  const auto bend = [&](ClockLine& line) { line = {now, line.reading_at(now), drift_ppm * kPpm}; };
  bend(lines.oscillator);
  if (!disciplined_) bend(lines.date);
  shared_->store(lines);
  return before;
}

}  // namespace lockstep::lab

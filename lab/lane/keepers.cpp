#include "lab/lane/keepers.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <string>
#include <system_error>

#include "lab/lane/processors.h"
#include "lab/preload/shared_clock.h"

namespace lockstep::lab {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::microseconds kReportEvery{500};
constexpr std::int64_t kLease = 1'500'000;

void require(bool worked, const std::string& what) {
  if (!worked) throw std::system_error(errno, std::generic_category(), what);
}

/// Some tests run nodes as another user.
void open_to_all(const fs::path& path) {
  permissions(path, fs::perms::owner_all | fs::perms::group_read | fs::perms::group_exec |
                        fs::perms::others_read | fs::perms::others_exec);
}

fs::path new_folder() {
  std::string path = fs::temp_directory_path() / "lane-XXXXXX";
  require(mkdtemp(path.data()) != nullptr, path);
  open_to_all(path);
  return path;
}

SteadyClock* new_clock(const fs::path& path) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  require(file >= 0 && ftruncate(file, sizeof(SteadyClock)) == 0, path);
  void* mapping = mmap(nullptr, sizeof(SteadyClock), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  require(mapping != MAP_FAILED, path);
  close(file);
  open_to_all(path);

  auto* clock = new (mapping) SteadyClock();
  // Each is read against the oscillator, so that a stall in between does not set two apart.
  const std::int64_t start = read_clock(CLOCK_MONOTONIC_RAW);
  const auto origin = [start](clockid_t wanted) {
    return start + date_over_oscillator([wanted](clockid_t kind) {
             return read_clock(kind == CLOCK_REALTIME ? wanted : kind);
           });
  };
  auto& origins = clock->origins;
  origins[CLOCK_MONOTONIC_RAW] = start;
  origins[CLOCK_MONOTONIC] = origins[CLOCK_MONOTONIC_COARSE] = origin(CLOCK_MONOTONIC);
  origins[CLOCK_BOOTTIME] = origins[CLOCK_BOOTTIME_ALARM] = origin(CLOCK_BOOTTIME);
  origins[CLOCK_REALTIME] = origins[CLOCK_REALTIME_COARSE] = origins[CLOCK_REALTIME_ALARM] =
      origin(CLOCK_REALTIME);
  origins[CLOCK_TAI] = origin(CLOCK_TAI);
  return clock;
}

void append(const char* variable, const std::string& item) {
  const char* before = std::getenv(variable);
  setenv(variable, (before == nullptr ? item : before + (':' + item)).c_str(), 1);
}

}  // namespace

Keepers::Keepers()
    : folder_(new_folder()),
      clock_(new_clock(folder_ / "clock")),
      reports_(allowed_processors().size()),
      threads_(on_each_processor(kKeeperPriority, std::bind_front(&Keepers::keep, this))) {}

Keepers::~Keepers() {
  threads_.clear();
  munmap(clock_, sizeof(SteadyClock));
  std::error_code ignored;
  remove_all(folder_, ignored);
}

void Keepers::bequeath(const fs::path& library) const {
  // A test's processes may have no right to the build's folder, or no sight of it.
  const fs::path copy = folder_ / library.filename();
  copy_file(library, copy);
  open_to_all(copy);
  append("LD_PRELOAD", copy);
  append("ASAN_OPTIONS", kPreloadAsanOptions);
  setenv(kSteadyClockVariable, (folder_ / "clock").c_str(), 1);
}

std::int64_t Keepers::now() const { return clock_->now(std::bind_front(&Keepers::host_now, this)); }

std::int64_t Keepers::host_now() const {
  return read_clock(CLOCK_MONOTONIC_RAW) - clock_->origins[CLOCK_MONOTONIC_RAW];
}

void Keepers::keep(const std::stop_token& stop, size_t index) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kReportEvery)) {
    std::int64_t oldest = reports_[index] = now();
    for (const auto& report : reports_) oldest = std::min(oldest, report.load());
    clock_->run_until(oldest + kLease, std::bind_front(&Keepers::host_now, this));
  }
}

}  // namespace lockstep::lab

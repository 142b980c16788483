#include "os/io/slate_file.h"

#include <fmt/format.h>

#include <fstream>

#include "core/ts/leg_status.h"

namespace lockstep::io {

SlateClip read_slate(const std::filesystem::path& file) {
  const auto failure = [&file](std::string_view why) {
    return std::runtime_error(fmt::format("the slate {} cannot be played: {}", file.string(), why));
  };
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(file, error);
  if (error) throw failure(error.message());
  if (size > SlateClip::kMostBytes)
    throw failure(fmt::format("it is over {} MiB; shorten it", SlateClip::kMostBytes >> 20U));
  std::string content(size, '\0');
  if (!std::ifstream(file, std::ios::binary).read(content.data(), std::ssize(content)))
    throw failure("this user cannot read it");
  try {
    return SlateClip::of(bytes_of(content));
  } catch (const std::runtime_error& fault) {
    throw failure(fmt::format(
        "{}; make one with the feed's codecs, as in `ffmpeg -i CLIP -r 25 -c:v libx264 -c:a "
        "aac slate.ts`",
        fault.what()));
  }
}

SlateFile::SlateFile(EventSink& events)
    : worker_(Worker::Kind::kInput, std::string(kSlateLeg), events) {}

void SlateFile::set(const std::filesystem::path& file) {
  std::unique_lock lock(mutex_);
  file_ = file;
  const bool is_first = requests_++ == 0;
  lock.unlock();
  is_first ? worker_.start([this] { read_when_asked(); }) : worker_.wake();
}

std::shared_ptr<const SlateClip> SlateFile::poll() {
  worker_.start_if_refused();
  if (is_awaited_ && worker_.health().detail != Worker::Health{}.detail) is_awaited_ = false;
  const std::lock_guard lock(mutex_);
  return clip_;
}

void SlateFile::read_when_asked() {
  for (std::uint64_t served = 0; !worker_.stopping();) {
    std::unique_lock lock(mutex_);
    const std::filesystem::path file = file_;
    const bool is_asked = std::exchange(served, requests_) != requests_;
    std::shared_ptr<const SlateClip> clip = file.empty() ? nullptr : clip_;
    lock.unlock();
    if (!is_asked) {
      worker_.wait(kNever);
      continue;
    }
    if (!file.empty()) {
      // A reload must not restart a slate that is on air and has not changed.
      SlateClip fresh = read_slate(file);
      if (!clip || *clip != fresh) clip = std::make_shared<SlateClip>(std::move(fresh));
    }
    lock.lock();
    clip_.swap(clip);
    lock.unlock();
    worker_.report_working("ready");
  }
}

}  // namespace lockstep::io

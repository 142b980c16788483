#pragma once

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <filesystem>
#include <string>

#include "os/net/file_descriptor.h"

namespace lockstep {

/// For as long as it lives, nothing under a folder answers this thread or what it starts, as on a
/// share whose server is away. It takes root and FUSE.
class HungDisk {
 public:
  explicit HungDisk(std::filesystem::path folder) : folder_(std::move(folder)) {
    std::filesystem::create_directory(folder_);
    const std::string options =
        "rootmode=40000,user_id=0,group_id=0,fd=" + std::to_string(device_.get());
    works_ = device_ && unshare(CLONE_NEWNS) == 0 &&
             mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
             mount("share", folder_.c_str(), "fuse", 0, options.c_str()) == 0;
  }
  ~HungDisk() {
    release();
    if (works_) umount2(folder_.c_str(), MNT_DETACH);
  }
  HungDisk(const HungDisk&) = delete;
  HungDisk& operator=(const HungDisk&) = delete;

  explicit operator bool() const { return works_; }
  /// Fails all who wait for it.
  void release() { device_ = {}; }

 private:
  std::filesystem::path folder_;
  FileDescriptor device_{open("/dev/fuse", O_RDWR | O_CLOEXEC)};
  bool works_ = false;
};

}  // namespace lockstep

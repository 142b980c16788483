#include "lab/deploy/work_folder.h"

#include "os/net/file_descriptor.h"

namespace lockstep::lab {

WorkFolder::WorkFolder(const std::filesystem::path& keep) : temporary_(keep.empty()) {
  if (temporary_) {
    std::string name = std::filesystem::temp_directory_path() / "lockstep-lab-XXXXXX";
    checked(mkdtemp(name.data()) == nullptr ? -1 : 0, "cannot make " + name);
    path_ = name;
  } else {
    path_ = absolute(keep);
    create_directories(path_);
  }
}

WorkFolder::~WorkFolder() {
  std::error_code ignored;
  if (temporary_) remove_all(path_, ignored);
}

}  // namespace lockstep::lab

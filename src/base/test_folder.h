#pragma once

#include <cstdlib>
#include <filesystem>
#include <system_error>

namespace tenure {

// For tests: a new folder, which goes with all that is in it. Its path is short enough for sockets.
class TempFolder {
 public:
  TempFolder() {
    if (::mkdtemp(path_.data()) == nullptr) throw std::system_error(errno, std::generic_category());
  }
  TempFolder(const TempFolder&) = delete;
  ~TempFolder() { std::filesystem::remove_all(path_); }

  std::filesystem::path path() const { return path_; }
  std::filesystem::path operator/(const std::string& name) const { return path() / name; }

 private:
  std::string path_ = "/tmp/tenure-test-XXXXXX";
};

}  // namespace tenure

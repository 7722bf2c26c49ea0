#pragma once

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <system_error>

namespace tenure::disk {

// For tests.
class TempFolder {
 public:
  TempFolder() {
    if (::mkdtemp(path_.data()) == nullptr) throw std::system_error(errno, std::generic_category());
  }
  ~TempFolder() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(const char* name) const {
    return std::filesystem::path(path_) / name;
  }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "tenure-disk-XXXXXX";
};

}  // namespace tenure::disk

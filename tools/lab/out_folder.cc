#include "lab/out_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>

#include "lab/os/or_throw.h"
#include "lab/records.h"

namespace tenure::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarker = "made-by-tenure-lab";

}  // namespace

OutFolder::OutFolder(const fs::path& path) : path_(absolute(path)) {
  create_directories(path_);
  lock_ =
      FileDescriptor(or_throw(open(path_.c_str(), O_RDONLY | O_CLOEXEC), "open " + path_.string()));
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error("another lab is using " + path_.string());
  }
  const fs::path folder = path_ / kClusterFolder;
  if (exists(folder) && !exists(folder / kMarker)) {
    throw std::runtime_error(folder.string() + " is in the way, and is not the lab's to delete");
  }
}

void OutFolder::clear() const {
  for (const char* old : {kClusterFolder, "history.jsonl", "report.json"}) remove_all(path_ / old);
  create_directories(path_ / kClusterFolder / kRecordFolder);
  std::ofstream(path_ / kClusterFolder / kMarker).flush();
}

void OutFolder::enter() const { current_path(path_ / kClusterFolder); }

void OutFolder::write_history(const std::function<void(std::ostream&)>& write) const {
  const fs::path file = path_ / "history.jsonl";
  std::ofstream out(file);
  write(out);
  if (!out.flush()) throw std::runtime_error("cannot write " + file.string());
  remove_all(path_ / kClusterFolder / kRecordFolder);
}

}  // namespace tenure::lab

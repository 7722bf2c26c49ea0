#include "native.h"

enum { kName, kImageDisks, kShared, kPresents, kValue, kImage, kNestedLvm, kRequestFields };

int to_name(PyObject* text, const char** name) {
  Py_ssize_t size = 0;
  *name = PyUnicode_AsUTF8AndSize(text, &size);
  if (*name == NULL) {
    if (!PyUnicode_Check(text)) PyErr_SetString(PyExc_TypeError, "a name must be a str");
    return false;
  }
  if (strlen(*name) == (size_t)size) return true;
  PyObject* why = PyUnicode_FromFormat("the lease name %R holds a NUL", text);
  const char* message = why != NULL ? PyUnicode_AsUTF8AndSize(why, NULL) : NULL;
  if (message != NULL) refuse(message);
  Py_XDECREF(why);
  return false;
}

static bool is_request(PyObject* item) {
  return PyTuple_Check(item) && PyTuple_Size(item) == kRequestFields;
}

// A request that has only an image goes by its path.
static PyObject* name_in(PyObject* request) {
  PyObject* name = PyTuple_GetItem(request, kName);
  PyObject* image = PyTuple_GetItem(request, kImage);
  return image != Py_None && PyUnicode_Check(name) && PyUnicode_GetLength(name) == 0 ? image : name;
}

static void* new_list(PyObject* tuple, size_t item_size) {
  void* list = PyMem_Malloc((size_t)PyTuple_Size(tuple) * item_size);
  return list != NULL ? list : PyErr_NoMemory();
}

const char** to_names(PyObject* tuple) {
  const char** names = new_list(tuple, sizeof *names);
  for (Py_ssize_t i = 0, count = PyTuple_Size(tuple); names != NULL && i < count; ++i) {
    PyObject* item = PyTuple_GetItem(tuple, i);
    if (!PyUnicode_CheckExact(item) && is_request(item)) item = name_in(item);
    if (to_name(item, &names[i])) continue;
    PyMem_Free(names);
    return NULL;
  }
  return names;
}

static bool set_image_disks(PyObject* disks, tenure_request* request) {
  if (disks == Py_None) return true;
  // A request is read more than once, and an iterator that is used up would name no disk.
  if (PyIter_Check(disks)) {
    PyErr_SetString(PyExc_TypeError, "image_disks must be a list, not an iterator");
    return false;
  }
  PyObject* tuple = PySequence_Tuple(disks);
  if (tuple == NULL) return false;
  bool ok = true;
  for (Py_ssize_t i = 0, count = PyTuple_Size(tuple); ok && i < count; ++i) {
    const long disk = PyLong_AsLong(PyTuple_GetItem(tuple, i));
    ok = disk >= 0 && disk < 32;
    if (ok) request->image_disks |= TENURE_DISK(disk);
  }
  Py_DECREF(tuple);
  if (!ok && !PyErr_Occurred()) refuse("there is no such image disk");
  if (request->image_disks == 0) request->flags |= TENURE_NO_IMAGE;
  return ok;
}

static bool to_request(PyObject* fields, tenure_request* request) {
  if (!is_request(fields)) {
    PyErr_SetString(PyExc_TypeError, "a lease must be a str or a tenure.Request");
    return false;
  }
  *request = (tenure_request){0};
  const int shared = PyObject_IsTrue(PyTuple_GetItem(fields, kShared));
  if (shared < 0) return false;
  if (shared) request->flags |= TENURE_SHARED;
  const int nested_lvm = PyObject_IsTrue(PyTuple_GetItem(fields, kNestedLvm));
  if (nested_lvm < 0) return false;
  if (nested_lvm) request->flags |= TENURE_NESTED_LVM;
  request->presents = PyLong_AsUnsignedLongLong(PyTuple_GetItem(fields, kPresents));
  if (request->presents == UINT64_MAX && PyErr_Occurred()) return false;
  char* value = NULL;
  Py_ssize_t size = 0;
  if (PyBytes_AsStringAndSize(PyTuple_GetItem(fields, kValue), &value, &size) < 0) return false;
  request->value = value;
  request->value_size = (size_t)size;
  PyObject* image = PyTuple_GetItem(fields, kImage);
  if (image != Py_None && !to_name(image, &request->image)) return false;
  return to_name(PyTuple_GetItem(fields, kName), &request->name) &&
         set_image_disks(PyTuple_GetItem(fields, kImageDisks), request);
}

tenure_request* to_requests(PyObject* tuple, PyObject* model) {
  tenure_request rest;
  tenure_request* requests = to_request(model, &rest) ? new_list(tuple, sizeof rest) : NULL;
  for (Py_ssize_t i = 0, count = PyTuple_Size(tuple); requests != NULL && i < count; ++i) {
    PyObject* item = PyTuple_GetItem(tuple, i);
    requests[i] = rest;
    const bool is_name = PyUnicode_CheckExact(item) || PyUnicode_Check(item);
    if (is_name ? to_name(item, &requests[i].name) : to_request(item, &requests[i])) continue;
    PyMem_Free(requests);
    return NULL;
  }
  return requests;
}

// Copies the text out of a run of events that are alike in all else. It compares bytes and decides
// nothing: runs.py says what such an event looks like, and decodes the text.
#define Py_LIMITED_API 0x030b0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <string.h>

// Returns where the pattern ends in the data, or NULL. A zero in the pattern stands for any digit.
static const char *skip_pattern(const char *at, const char *end, const char *pattern, size_t size) {
    if ((size_t)(end - at) < size) return NULL;
    for (size_t done = 0; done < size;) {
        size_t exact = strnlen(pattern + done, size - done);
        if (memcmp(at + done, pattern + done, exact)) return NULL;
        for (done += exact; done < size && !pattern[done]; done++)
            if (at[done] < '0' || at[done] > '9') return NULL;
    }
    return at + size;
}

// Returns the quote that closes a JSON string, or NULL if the string is empty or unfinished.
// It is also NULL if joining the string to another could complete a character of either.
static const char *skip_text(const char *at, const char *end) {
    if (at == end || *at == '"' || (*at & 0xc0) == 0x80) return NULL;
    while (at < end && *at != '"') {
        if (*at != '\\') {
            at++;
        } else if (end - at < 6) {
            return NULL;
        } else if (at[1] != 'u') {
            at += 2;
        } else {
            int is_surrogate = (at[2] | 0x20) == 'd' && at[3] >= '8';
            if (is_surrogate || memchr(at + 2, '"', 4)) return NULL;
            at += 6;
        }
    }
    return at < end ? at : NULL;
}

static PyObject *join(PyObject *module, PyObject *args) {
    Py_buffer data;
    const char *before, *after;
    Py_ssize_t before_size, after_size;
    if (!PyArg_ParseTuple(args, "y*y#y#", &data, &before, &before_size, &after, &after_size))
        return NULL;
    char *joined = PyMem_Malloc(data.len + 2);
    if (!joined) {
        PyBuffer_Release(&data);
        return PyErr_NoMemory();
    }
    const char *start = data.buf, *at = start, *end = start + data.len, *text, *quote, *next;
    Py_ssize_t events = 0, size = 0;
    joined[size++] = '"';
    while ((text = skip_pattern(at, end, before, before_size)) && (quote = skip_text(text, end)) &&
           (next = skip_pattern(quote, end, after, after_size))) {
        memcpy(joined + size, text, quote - text);
        size += quote - text;
        events++;
        at = next;
    }
    joined[size++] = '"';
    PyObject *result = Py_BuildValue("nny#", (Py_ssize_t)(at - start), events, joined, size);
    PyMem_Free(joined);
    PyBuffer_Release(&data);
    return result;
}

static PyMethodDef methods[] = {{"join", join, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_runs", .m_methods = methods};

PyMODINIT_FUNC PyInit__runs(void) { return PyModuleDef_Init(&definition); }

# A reinstalled library ran its old code

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** A library was mended and installed anew on the client under the same version. The workers' said that 9 is prime.

**Cause.** Only version numbers were compared.

**Fix.** The version is followed by a digest of the hashes in the package's `RECORD`, if the client has imported it under its own name or installed it from a folder or an address. A package with compiled files has none, since its Python files differ between platforms too.

**Test.** `test_a_package_of_the_same_version_must_have_the_same_code`.

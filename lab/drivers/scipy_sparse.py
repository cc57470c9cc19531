"""Solves sparse systems, and integrates a special function."""
import numpy as np
import scipy.integrate, scipy.sparse as sp, scipy.sparse.linalg, scipy.special
import allback

@allback.task
def solve(cx, matrix):
    area = scipy.integrate.quad(scipy.special.j0, 0, 1)[0]
    return scipy.sparse.linalg.spsolve(matrix, np.full(matrix.shape[0], area))

if __name__ == "__main__":
    matrix = sp.diags([-1.0, 2.0, -1.0], [-1, 0, 1], shape=(20, 20)).tocsc()
    [x] = allback.Client().run(solve, matrix).results
    assert np.allclose(matrix @ x, scipy.special.itj0y0(1)[0])

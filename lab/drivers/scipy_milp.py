"""Branches on a knapsack, with linear bounds."""
import dataclasses, warnings
import numpy as np
from scipy.optimize import linprog
import allback

@dataclasses.dataclass
class Knapsack:
    values: np.ndarray
    weights: np.ndarray
    room: int

    def relax(self, fixed):
        bounds = [(it, it) for it in fixed] + [(0, 1)] * (len(self.values) - len(fixed))
        return linprog(-self.values, A_ub=[self.weights], b_ub=[self.room], bounds=bounds)

@allback.task
def branch(cx, problem, fixed):
    if (relaxed := problem.relax(fixed)).success:
        if len(fixed) == len(problem.values):
            cx.offer_max("value", -relaxed.fun, fixed)
        else:
            for choice in 0, 1:
                cx.spawn(branch, problem, [*fixed, choice])

if __name__ == "__main__":
    warnings.filterwarnings("ignore", category=RuntimeWarning)
    problem = Knapsack(np.array([6, 5, 4]), np.array([4, 3, 2]), 5)
    bound = -problem.relax([]).fun
    assert allback.Client().run(branch, problem, []).best["value"].value == 9 <= bound
